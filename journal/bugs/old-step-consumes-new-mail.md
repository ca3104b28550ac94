# After an unsafe recovery, a step consumed messages that nobody had seen

**How it showed.** By reading, and then by a test. A receiver held a delivery while an unsafe recovery undid its messages. A new message was sent and acknowledged.
The receiver's step was then committed, and consumed that message in the place of the undone one.

**Cause.** A step names a version and a number of messages. A recovered mailbox had the same version as in the lost time, and went on to use its later ones again.

**Fix.** On a recovery, the partition's mailboxes leap to a version that none has had, as [inodes do](../forcing.md). So the old step is refused as `MailboxChanged`.
A store cannot tell a restore of all folders from a restart, so [the runbook still stops all clients for that](../restores.md).

**Test.** `a_step_from_before_an_unsafe_recovery_consumes_no_message_from_after_it` in `restores.rs`.

**Cost.** A recovery visits each mailbox once, and each receiver must receive again. It holds from format 9 on.
