# A later job's reuse hid objects from a reader

**Found by** a model that tested `e2210dd9`.

**How it showed.** A job that only read a folder saw just one earlier job's files, once that job had been submitted again with `--reuse`.

**Cause.** Every job between a folder's first and last took it for its own output.

**Fix.** [Claims on URLs](../claims-on-urls.md) list the jobs that really made or reused it.

**Test.** `test_a_later_jobs_reuse_hides_nothing_from_a_job_that_only_reads` in `test_claims.py`. It fails on a build of `e2210dd9`.
