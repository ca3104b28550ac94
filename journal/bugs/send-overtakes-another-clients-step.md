# A send could overtake its sender's earlier messages

**Found by** a model that tested replication and mail.

**How it showed.** One client committed a step, and its mailbox's partition fell silent. Another client sent in that mailbox's name, and the messages came as `second`, `first`.
So they did without any silence, if the stepping mailbox had been removed. And a send that had got no answer could arrive after the next one.

**Cause.** A step returns once its messages are in the outbox of its partition, while a send goes straight to the receiver.
A send asked the home of its sender's name for such messages, but went ahead after a second, and a removed mailbox had no row to say that it had sent any.

| option | verdict |
| --- | --- |
| Go ahead after a second | The bug. A timer cannot tell a silent mailbox from a name that is no mailbox's |
| A mailbox registers at each receiver before its first step sends there | A receiver that is down would stall its sender, and registrations would be a second record to keep and to repair |
| **A send that names a sender needs that name's home, and fails as unavailable without it** | Chosen. It deletes the timer. A send that names none asks nobody, so it still needs only the receiver's partition |

Once any mailbox of a partition has been removed, a send waits for all that this partition has on its way to the receiver's. That needs no row for a removed mailbox.

**A send without an answer** is now withdrawn by the same client's next send to that mailbox. The client makes an empty send under the old call's id, and a partition runs only the first call with an id.
So the old message has arrived already, or never will. The stores need nothing new for that. Another client does not know the id, so two runs of `mail send` are not covered; the first has then failed with "may or may not take effect".

**Tests.** `stories::mail`, in the simulator.
