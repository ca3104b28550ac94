# Just after `down` and `up`, `status` reported no leaders and advised `node abandon`

**How it showed.** The tutorial's `status` failed for a second after a restart. Once it named the command that can lose data.

**Cause.** On a cluster that had run before, `up` returned as soon as most stores listened. No election had ended by then, and the last store counted as missing.

**Fix.** `up` waits up to 20 s until the cluster is healthy, or is held back only by stores that do not run or by something that needs an operator.
While all stores that answer are under 10 s old, `status` advises looking again instead.

**Test.** `status_is_content_as_soon_as_a_stopped_cluster_is_up_again` in the cluster tests' `recovery.rs`.

**Cost.** A restart by `up` also takes the time of the elections.
