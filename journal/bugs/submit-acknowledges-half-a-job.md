# `submit` acknowledged half a job

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A job was cancelled and retried while its submitter was stalled. `submit` then exited with 0, with 300 of 20,000 lines saved.

**Cause.** A submission that was stopped counted as a success unless the job, as it was read back, was still cancelled.

**Fix.** A submission fails if the job that it reads back still waits for its file. Python's `submit_file` also raises for a job that was cancelled before it was sealed.

**Test.** `submitting::a_submitter_that_meets_a_cancellation_does_not_call_the_retried_job_saved`.
