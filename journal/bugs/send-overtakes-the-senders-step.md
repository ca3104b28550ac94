# A send or a removal overtook the messages of an earlier step

**Who found it.** A model that tested replication and mail, and had not written them.

**How it showed.** One thread committed a step of `a` that sent to `b`, and then sent to `b` in the name of `a`. The later message came first, in up to 6 of 120 rounds. A mailbox that was removed after such a step came back with the step's messages.

**Cause.** A step's messages travel on a stream, and the step returns at once. A send and a removal go straight to the mailbox.

**Fix.** The client remembers between which partitions its steps have sent. Before such a send or removal it asks the sender's partition for a mark, and waits until the receiver's has all before it. This waits for format 13.

Two whole fixes were rejected. If a step waited for delivery, one receiver that is down would stall its senders. If every send asked the home of its sender's name, each would need two partitions. So the order between one client's step and another client's send is still open.

**Test.** `mailboxes::neither_a_send_nor_a_removal_overtakes_the_messages_of_the_same_clients_step`.

**Cost.** Two reads before such a call, which fails while the step's partition is down. The client remembers partitions and not names, so a send in another name of that partition waits too.
