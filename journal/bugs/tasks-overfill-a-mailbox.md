# Tasks overfilled a mailbox

**How it showed.** `tasks-overfill-a-mailbox.py`: functions sent 2,000,000 messages to a mailbox that nobody read, and none waited.

**Cause.** A task's commit did not look at whether the mailbox had asked its partition to hold back.

**Fix.** It was mended already: a job's part starts no task while the last full mailbox that it sent to stays full. The script now stops at about 1.2 million, since each partition finishes what it has begun.

**Test.** `functions_wait_while_a_mailbox_that_their_job_sends_to_is_full` among the kernel's scenarios.

**Cost.** None beyond that fix's.
