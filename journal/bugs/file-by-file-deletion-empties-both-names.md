# After an unsafe recovery, deleting a directory's old name file by file emptied its new one

**How it showed.** By reading, as a limit of [an earlier fix](deleting-one-name-empties-the-other.md), and then on real processes. A directory was moved, and the home of its old name lost that.
It then showed under both names, and looked like a copy. Deleting the files under the old one, as `rm -r` on a mount does, deleted the only ones.

**Cause.** The two names are one directory. No partition knows that, since each has only one of them.

**Fix.** `node abandon` finishes the move. Once the partitions serve, it asks SQL for the directories that have two paths, and deletes the older name, which [leaves the directory whole](unheard-move-empties-the-other-name.md).
The same transaction then looks the directory up by the newer name, and fails unless that leads there. A node's mark now has the time of its last move, and tells which name is the newer.

**Test.** `an_unsafe_recovery_finishes_a_move_that_it_has_half_undone` in the cluster tests' `restores.rs`.

**Cost.** `node abandon` walks all directories before it ends. In format 11 each move changes the mark.

**Still open**, as the known issue `two-names-are-one-directory`. The partitions serve before the walk, so both names show until the command has succeeded. It [fails, and can be run again](unfinished-recovery-reports-success.md), if its query fails,
or if the marks do not tell which name is the newer: after a move in format 9, a second move in format 10, or one under a watch. A client that deletes under the old name meanwhile still loses the file. So does one on a cluster that an earlier release recovered, until the command is run there.
The fix above is the attempt, and this is where it fails.

Three other ways were ruled out by reasoning, and not built. A partition cannot drop the old name by itself: the new one, or any of its parents, may have been lost too, and only a walk from the root over one snapshot shows that.
Nor can the command guess: a program that was told that its move was done goes on under the new name, and deleting that one would hide its files and invite it to delete the rest.

The third is that the stores refuse to delete in directories older than a loss, until the walk is recorded as done. That would close the gap, and is not shown to be impossible, but it can stop a cluster for good:

- The walk is a query, which needs memory and time. A cluster that is short of memory gets it back by deleting, which would be refused until the walk has succeeded. An override would bring the bug back.
- Deleting is not the only way to lose the file. Replacing it and moving it out do the same, so those would be refused too, and the root is older than any loss.
- A partition may hear of the loss only after the walk, since that can be in doubt for any time. The refusals would begin after the command has succeeded, unless each partition's record named the recoveries that the walk has covered.
- Only a directory's maker knows whether it is older than the loss. The names of a spread directory are on other partitions, which would need new messages to learn that.
- A cluster that an earlier release recovered would begin to refuse at its upgrade.

**Later.** The cluster [serves only after a repair](../repair.md), which leaves each directory one name. That closed the known issue. The test is `no_client_sees_two_names_though_sql_does_not_work_and_the_recovery_is_interrupted` in `restores.rs`.
