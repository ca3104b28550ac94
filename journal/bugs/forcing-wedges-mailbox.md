# A message without its body held up its mailbox for good

**How it showed.** `forcing-wedges-mailbox`: after an unsafe recovery, 3 of 12 mailboxes never delivered a new message.

**Cause.** An earlier message had its body on the partition that went back. It could be neither read nor skipped.

**Fix.** A delivery passes over a message whose body no replica has, if its partition or the mailbox's has had an unsafe recovery. The step consumes it, and the Rust client counts it in `Delivery::lost`. Any other missing body is still an error.

**Test.** `restores.rs` among the cluster tests.

**Cost.** The client logs a warning for each such message, which Python does not show. The runbook says that mailboxes may lack some. At first [a damaged body was passed over too](damaged-mail-passed-over.md).

**Later.** A warning is no fix, so such a message is now [reported before it is given up](lost-mail-consumed-silently.md).
