# A damaged message was consumed unread, after any unsafe recovery

**How it showed.** `damaged-mail-passed-over`: a message was sent *after* an unsafe recovery, and its body was damaged on every replica. `mail receive` consumed it, and exited with 0.

**Cause.** [The fix for wedged mailboxes](forcing-wedges-mailbox.md) passed over any body that no store had, once its partition had had an unsafe recovery.

**Fix.** The client also asks the partition whether a row still refers to the body. If one does, the body is damaged and not undone, so receiving fails and the message stays.

**Test.** `cli`: `a_body_that_is_damaged_after_an_unsafe_recovery_stays_in_its_mailbox`.

**Cost.** One more kind of read, `IsLive`, which is made only for a body that cannot be fetched. A body that is damaged on every store holds up its mailbox, also after an unsafe recovery, until a good copy is back or the mailbox is removed.
