# send-overtakes-another-clients-step

While a mailbox's partition is silent, a message that one client sends in its name can overtake the messages of another client's earlier step. Send through one client, or only by steps.

**Who found it.** A model that tested replication and mail. It then took no fault.

**How it showed.** [Its script](../../../checks/known/stores/send-overtakes-another-clients-step.py) has the steps. The bug breaks B7 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the messages came as [b'second', b'first']

**Likely cause.** A step returns once its messages are in the outbox of its partition, while a send goes straight to the receiver.

**Not fixed.** A send now asks the home of its sender's name, and waits for what that mailbox has sent. That costs every send one more read, waits for format 13, and ends the case without a fault: see `mailboxes::a_send_does_not_overtake_the_messages_of_another_clients_step`.
If that home is silent for a second, the send goes ahead. It cannot tell a mailbox with messages on their way from a name that is no mailbox's. So waiting would stop every send in a name such as `python`, to any mailbox, while one partition is down.
