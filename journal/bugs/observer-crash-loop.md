# An observer's lookups killed all stores

**How it showed.** The script `observer-crash-loop`. A read-only credential took three stores past 2,000 MiB in four seconds, and again at each start.

**Cause.** Its lookups were logged, their names had any length, and each name stayed on loan.

**Fix.** [Names have limits, requests draw on a budget, and a client's call leaves few loans behind.](../admission.md)

**Test.** [`an_observers_many_lanes_of_lookups_cost_little_and_keep_nobody_out()`](../../crates/cli/tests/cluster/roles/weights.rs).

**Cost.** A request that finds no room in the budget is refused as busy, and is tried again.
