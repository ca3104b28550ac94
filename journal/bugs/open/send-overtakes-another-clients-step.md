# send-overtakes-another-clients-step

A message that one client sends in a mailbox's name can arrive before the messages of a step that another client has just committed for that mailbox. Send through one client, or only by steps.

**Who found it.** A model that tested replication and mail.

**How it showed.** [Its script](../../../checks/known/stores/send-overtakes-another-clients-step.py) has the steps. The bug breaks B7 of [the promises](../../../checks/PROMISES.md). One run ended with:

    in round 3, the last of 8001 messages came as number 6901

**Likely cause.** A step returns once its messages are in the outbox of its partition, while a send goes straight to the receiver.

**Not fixed.** It is fixed within one client. Both whole fixes were weighed and rejected: a step that waits for delivery stalls while one receiver is down, and a send that asks its sender's home needs two partitions.
