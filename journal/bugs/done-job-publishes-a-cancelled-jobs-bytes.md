# A job published a cancelled job's bytes

**Found by** a model that tested `e2210dd9`.

**How it showed.** While S3 was away, two jobs made one object, and the later was cancelled. The earlier published the later's bytes, and was done.

**Cause.** An export never asked whose copy it had.

**Fix.** [Claims on URLs](../claims-on-urls.md). The export fails, and names the URL. The earlier job's bytes are gone, so it must be submitted again.

**Test.** `test_no_job_publishes_a_cancelled_jobs_bytes` in `test_claims.py`. It fails on a build of `e2210dd9`.
