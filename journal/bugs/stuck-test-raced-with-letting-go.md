# The test of the recipes for what is stuck raced with the cures for it

**How it showed.** `sql::stuck::every_recipe_finds_what_is_stuck_while_a_partition_is_down` failed once beside the other tests: its task never waited for the name that a rename held.

**Cause.** The rename waited for a name whose home was down. Such a transaction [now lets go](waiting-task-keeps-names-locked.md) of its other names after two or three seconds, and a commit that waits
[gives up its slot](down-partition-takes-all-slots.md). So the test passed only if it was quick enough.

**Fix.** The test builds a state that lasts. The rename's target has a healthy home, which has lent it to the partition that is down, and a further task takes the slot that the commit gives up. All five recipes
must find their answers, as before. Two of those now name the home in place of the partition that is down, or of the holder. If a wait through a healthy home is cured one day, the test will fail every time, and will need another stuck state.

**Test.** The same. It also passed with a pause of 6 s before each of its steps.

**Cost.** None.
