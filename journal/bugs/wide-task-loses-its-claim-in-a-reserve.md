# A wide task with needs lost its claim in a reserve

**How it showed.** `small_tasks_do_not_starve_one_that_needs_all_of_a_worker` took 12.2 s against its bound of 12 when [another change](holder-runs-twice.md) shifted the random draws.
Over seeds 0 to 99 it failed on 8, with up to 13.7 s. The times fell into two groups, around 5.5 s and 11 s.

**Cause.** The task gathered its GPUs and memory for some 5 s. If no slot was free at that moment, it went into the worker's reserve, and that lease ended its claim.
Other partitions kept the slots, the worker returned the task after 0.4 s, and it began again behind all its rivals. A returned task is never reserved again, so this happened only once.

**Fix.** A wide task with needs that has had its claim for a second is not reserved. It gathers its slots under the claim.

**Measured.** Over seeds 0 to 299 none fails. The median is 5.6 s, from about 10, and the worst is 8.6 s.

**Test.** The story now also runs on seeds 3 and 62, which took 13.7 and 13.5 s.
