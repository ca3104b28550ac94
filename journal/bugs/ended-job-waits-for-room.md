# Ended job waits for room

**Found by** a model that tested `97928c34`.

**How it showed.** The stores are short of disk. `run` under the name of a job that is done saves nothing, yet waits for room without end, past `--timeout`, instead of repeating the old report. 3 of 3.

**Cause,** as read at that commit. `client/src/submit/mod.rs:124`, `Submission::open`: `OpenOrResumeJob`, and later `PinBlocks`, are `Growth` even for a job that exists (`os/protocol/src/procedures/jobs.rs:43-58`). Look the job and its pins up by a read first.

**Fix.** The submitter first reads the job. If that is sealed, nothing is opened, and the file is compared by `ComparePins`, which is a read and needs format 15. A job that was stopped before it was sealed still waits for room.

**Cost.** Each submission makes one more read of partition 0.

**Test.** `room::a_job_that_is_done_is_compared_with_its_file_while_a_store_is_full`.
