# Tasks that replaced one file starved each other

**How it showed.** Of 572 tasks that all read and replaced one file, one needed 103 attempts. It had no script.

**Cause.** One of them won, all the others ran again at once, and nothing bounded that.

**Fix.** [The losers take turns.](../file-turns.md) A task that only reads the file can still be starved by its writers.

**Test.** [`quick_newcomers_do_not_starve_a_slow_task()`](../../crates/os/kernel/tests/scenarios/file_turns.rs).

**Cost.** A turn passes in two hops, and the queue waits [for 5 s](turns-wait-for-a-down-partition.md) if the partition of its first task is down.
