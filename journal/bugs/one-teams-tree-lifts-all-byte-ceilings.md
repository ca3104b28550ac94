# One team's tree lifted every ceiling on bytes

**Found by** a model that tested `e2210dd9`.

**How it showed.** A team made 800,000 directories, and no team was counted from then on. Only the log told of it.

**Cause.** All teams were one request, which held every directory in memory.

**Fix.** The count goes depth first. Each team has its own query, and slow ones have a lane and a rest of their own. One directory with very many subdirectories can still be too much. After three such failures that team alone is taken for full, with an event that says why.

**Test.** `roles::directories::a_teams_large_tree_is_counted_in_little_memory_and_lifts_no_ceiling`. It fails on a build from before the fix.
