# `node abandon` reported success though a directory still had two names, and could not be run again

**How it showed.** On real processes, with stores whose `--sql-timeout` was too short for [the walk that ends a recovery](file-by-file-deletion-empties-both-names.md). The command printed a remark and exited with 0, so a script went on to delete files.
Running it again was refused, since nothing was stuck any more. Both names then stayed for good, as they did after an interruption, or after a recovery by an earlier release.

**Cause.** The walk was an afterthought of the one run that changed the map.

**Fix.** The command succeeds only when a walk finds no directory with two paths, so it walks again after it has deleted a name. It exits with 1 if the walk fails, or if it cannot tell which name is the older.
If no partition is stuck, the stores that it names are removed already, and the map has had an unsafe recovery, it makes only the walk. That is safe at any time: a name goes only in a transaction that then finds the directory by the other.

**Test.** `an_unsafe_recovery_that_cannot_check_the_directories_fails_and_is_finished_by_running_it_again` in the cluster tests' `restores.rs`. `partitions_are_recovered_from_a_replica_that_lagged` repeats the command with the stores' names.

**Cost.** One more walk if a name was deleted, and eight at most. The command can now fail though the partitions serve.
