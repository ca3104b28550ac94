# A Slurm job with a bad `-o` or `#!` stayed pending

**Found by** a model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** With one worker idle and another busy, `sbatch -o file/log` was still PENDING after 60 s. In 0.2 it failed at once.

**Cause.** The fix for broken workers gave every failure to start [a second opinion](../broken-workers.md). A user's queue is one job, which is seen to work, so that wait has no limit.

**Fix.** A stream or an interpreter whose path is missing, forbidden or malformed is the job's mistake, and fails it, as under Slurm. Another worker is still asked if this one lacks the job's folder,
has a scratch folder that forbids execution, or meets any other error, such as a full or read-only disk.

**Test.** `slurm::failures::a_job_that_names_a_bad_file_fails_while_another_worker_is_busy`.

**Cost.** If only one worker lacks a job's interpreter, the job fails there, as it did in 0.2.
