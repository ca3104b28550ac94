# Empty jobs took gigabytes

**How it showed.** The script `many-jobs`. 40,000 empty, finished jobs took 2.2 GB a store, and a query stalled calls for 450 ms.

**Cause.** Every job had a whole part on every partition, and each freeze copied them all.

**Fix.** [A job costs one row where it has no tasks](../many-jobs.md), and a small part that has ended is folded into one page.

**Test.** [`thousands_of_empty_jobs_cost_little()`](../../crates/cli/tests/cluster/roles/weights.rs).

**Cost.** Checkpoints have a new format. A lookup across all jobs unfolds their parts.
