# A resting worker cannot be drained, and makes a job invalid

This also covers `resting-worker-makes-a-job-invalid` and `resting-worker-gives-no-second-opinion`.

**Found by** the model that wrote the rest, from reading, and by a model that tested it.

**How it showed.** While a slow machine's worker rested, a job that named its resource ended as `invalid`, "which no worker has". By the code, `workers` showed it as `left`, and `drain_worker` called it lost.

**Cause.** It rested at no partition, so that the balancer would not count on its slots. Everything else finds a worker by its session too.

**Fix.** It rests in a session that says so, from format 15 on. Such a session does not count as listening, which is the one test by which dispatch and the balancer see slots.

**Test.** `a_worker_that_rests_is_listed_and_leaves_when_it_is_drained` in `crates/testing/sim/src/stories/sickness.rs`.
