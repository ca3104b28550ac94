# One call killed a majority at every start

**How it showed.** The script `poison-entry`. A submitter's call of 1.8 MB, or a worker's of 20 MB, took more than 1.5 GB on every replica.

**Cause.** A call was committed before its cost was known, and its caller chose its class.

**Fix.** [The store weighs each call before it logs it](../admission.md), and refuses one that is beyond a limit. [Scattered task numbers](../many-jobs.md) cost a row each.

**Test.** [`a_call_that_is_too_heavy_is_refused_and_the_refusal_names_its_limit()`](../../crates/cli/tests/cluster/roles/weights.rs) and [`scattered_task_numbers_cost_little_also_at_the_next_start()`](../../crates/cli/tests/cluster/roles/weights.rs).

**Cost.** Weighing takes 1.3% of the stores' time in a night. A call no longer carries its class.
