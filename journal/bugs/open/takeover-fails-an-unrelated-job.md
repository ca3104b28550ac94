# takeover-fails-an-unrelated-job

Once a failed job with over 32 temporary outputs has been resumed by `--reuse`, another `--reuse` job that was submitted between the two can fail on what it reads in the folder that held them, even after `job retry`.

**Who found it.** A model that tested [the fix](../deletion-hides-a-replacement.md) that caused it.

**How it showed.** [Its script](../../../checks/known/tasks/takeover-fails-an-unrelated-job.py) has the steps. At first the job failed on any later job's output, wherever it lay.

**Cause.** A file knows only the first job that had it, so every job that reuses between that one and the taker may be a loser.

**Mended** for what such a job is given, and for all that lies [apart from the lost outputs](../middle-reuser-lists-a-folder-after-a-takeover.md). `test_a_takeover_spares_a_job_that_works_elsewhere` shows that, and fails on the old code.

**Not fixed** within a folder that stands for many outputs. There the job now also fails on listings and missing names. That needs a record, in every file, of the jobs that have had it.
