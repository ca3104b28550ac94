# A reader got a later job's object

**Found by** a model that tested `e2210dd9`.

**How it showed.** Two runs of a pipeline overlapped. The earlier job's reader was done with the later job's bytes.

**Cause.** Nothing recorded that a receipt had been replaced.

**Fix.** [Claims on URLs](../claims-on-urls.md). The copy remembers the job, whose reader fails.

**Test.** `test_a_reader_fails_if_a_later_job_has_replaced_its_jobs_output` in `test_folders.py`, and `test_overlaps.py`. It fails on a build of `e2210dd9`.
