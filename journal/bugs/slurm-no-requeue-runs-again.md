# --no-requeue guessed whether a job had started

**Found by** a model that tested the release and had not written it.

**How it showed.** In three ways. A job without an output file ran twice. A job with `-o /dev/null` ended as NODE_FAIL without having run, beside a broken worker. And a job whose worker had died stayed PENDING until a slot was free.

**Cause.** The next attempt's runner decided, by whether the output file existed.

**Fix.** The scheduler decides. A task that runs once is never reserved, and fails when an attempt ends without an outcome. It is offered again only if its worker returned it, could not start the program, or the program exited with 126.

**Test.** `crates/cli/tests/cluster/slurm`: `a_job_that_may_not_run_again_fails_with_its_worker…` and `a_job_that_one_worker_cannot_start…`.

**Cost.** A job that is given to a worker that has just died is NODE_FAIL, since nobody knows whether it began. Before format 13, and for jobs submitted before it, any second attempt is NODE_FAIL.
