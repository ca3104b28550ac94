# Ended job waits for room

**Found by** a model that tested `97928c34`.

**How it showed.** The stores are short of disk. `run` under the name of a job that is done saves nothing, yet waits for room without end, past `--timeout`, instead of repeating the old report. 3 of 3.

**Cause,** as read at that commit. `client/src/submit/mod.rs:124`, `Submission::open`: `OpenOrResumeJob`, and later `PinBlocks`, are `Growth` even for a job that exists (`os/protocol/src/procedures/jobs.rs:43-58`). Look the job and its pins up by a read first.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/core/ended-job-waits-for-room.py) shows it.
