# worker-restart-makes-job-invalid

**How it showed.** The only worker with some resource was restarting when `run` came to the first task that needed it, and the job ended as `invalid` after 19,995 of its tasks. A model that tested the scheduler found it.

**Cause.** The submitter asked for the workers' resources only when it met the name, waited 2 s, and then ended the job.

**Fix.** A submitter of more than one block also asks as it begins, and accepts a resource that either answer has. A resumed submission checks no resource, so its task waits for a worker and says why.

**Cost.** Such a job makes one more read of each work partition.
