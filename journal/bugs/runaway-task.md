# A function that sent in a loop killed all stores

**How it showed.** The script `runaway-task`. It took all three from 140 MiB to over 1,500 in four seconds, and again at every restart.

**Cause.** An attempt's staged effects had no bound.

**Fix.** [An attempt may stage what its stores have room for.](../staged-effects.md) Beyond that a large one fails, and a small one waits.

**Test.** [`runaways_fail_alone_and_the_stores_stay_within_their_memory()`](../../crates/cli/tests/cluster/extremes.rs), and the simulator's `--giants`.

**Cost.** On full stores, tasks with many effects are postponed. Each entry now says how much room there is.
