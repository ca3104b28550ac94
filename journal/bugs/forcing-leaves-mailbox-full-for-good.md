# After an unsafe recovery, an empty mailbox could count as full for good

**How it showed.** By reading, and then by a test. A full mailbox had asked another partition to hold back. After an unsafe recovery of either, that one refused every step that sent to the mailbox, though it was empty.
Removing the mailbox could not have helped. The same mark keeps a job that sends there from starting functions.

**Cause.** Only the mailbox's home lifts the mark, once. The home may forget that it has set it, and the sender that it was lifted.

**Fix.** A recovered partition and each other one drop all marks between them. A mailbox that is still full sets its mark again at the next message.

**Test.** `no_unsafe_recovery_leaves_a_sender_holding_back_from_a_mailbox_that_has_room` in the kernel's `backpressure.rs`.

**Cost.** Each partition visits its mailboxes once for each recovery, and a full mailbox takes one more round of messages. It holds from format 9 on.
