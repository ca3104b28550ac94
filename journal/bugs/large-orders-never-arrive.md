# Tasks with long lines never reached their worker

**How it showed.** The script `large-orders-never-arrive`. Sixteen tasks had lines of 24 MB. The store closed their worker's connection about 1,000 times in 70 s, and at most two were done.

**Cause.** All of a worker's new assignments were pushed at once, which was more than a connection's buffer holds.

**Fix.** [A push ends after 8 MiB, and a worker fetches a long line in sections.](../cutting-to-size.md)

**Test.** [`a_wide_worker_is_told_of_large_tasks_some_at_a_time()`](../../crates/os/kernel/tests/scenarios/sizes.rs).

**Cost.** Such a worker needs more round trips. Assignments have a new format.
