# A job that partition 0 had forgotten ran on

**How it showed.** `forcing-leaves-job-running`: after an unsafe recovery a job went on filling all slots, though it was in no list and could not be cancelled.

**Cause.** Partition 0 dropped the reports of a job that it did not know. It did not notice a retry that it had lost either. And job numbers skipped from where they stood, so a second unsafe recovery that went back before the first gave them out again.

**Fix.** After partition 0's unsafe recovery every part reports again. A part of an unknown job is stopped and removed, and a job whose part is in a later round is cancelled. The numbers skip once for each unsafe recovery that the partition's tables have not seen.

**Test.** `losses.rs` and `retries.rs` among the kernel's scenarios.

**Cost.** One more variable in the format.
