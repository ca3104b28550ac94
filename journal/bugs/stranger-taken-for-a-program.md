# A test took a stranger for its program

**How it showed.** `programs::trees::a_tree_that_has_stopped_its_keeper_ends_all_the_same` failed in CI, and then in 7 of 128 runs beside the whole suite: a process of the tree seemed to be alive.

**Cause.** The test knew its processes by their ids. The suite makes thousands of threads a second, so the ids go round in under 5 s, and all 13 "survivors" were other
processes' threads. [The whole search](../bugs.md#a-test-that-took-a-stranger-for-its-program).

**Fix.** The harness knows a [`Process`](../../crates/cli/tests/cluster/process.rs) by its id and its start time, and every assertion that one has ended uses that.

**Test.** The same. `Tree::standing` shows that living processes are still seen.

**Cost.** None.
