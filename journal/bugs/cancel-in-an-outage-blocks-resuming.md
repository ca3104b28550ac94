# A job that was cancelled in an outage could not be resumed

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Partition 0 was down during a submission, and the job was cancelled as it came back. After `job retry`, every `submit` of the file exited with 3.

**Cause.** Partition 0 dropped the relayed pins that came after the cancellation, but the relay remembered them, and a resuming submitter waited for them.

**Fix.** From format 15, relayed pins are recorded whatever the job's state. Tasks have been placed by them.

**Test.** `submissions::pins_that_were_relayed_before_a_cancellation_count_after_the_retry`. The old procedure refuses its last pin as `Busy`.

**Cost.** A job that is stuck already stays so. Submit it under a new name, with `--reuse`.
