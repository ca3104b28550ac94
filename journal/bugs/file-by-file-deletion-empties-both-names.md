# After an unsafe recovery, deleting a directory's old name file by file emptied its new one

**How it showed.** By reading, as a limit of [an earlier fix](deleting-one-name-empties-the-other.md), and then on real processes. A directory was moved, and the home of its old name lost that.
It then showed under both names, and looked like a copy. Deleting the files under the old one, as `rm -r` on a mount does, deleted the only ones.

**Cause.** The two names are one directory. No partition knows that, since each has only one of them.

**Fix.** `node abandon` finishes the move. Once the partitions serve, it asks SQL for the directories that have two paths, and deletes the older name, which [leaves the directory whole](unheard-move-empties-the-other-name.md).
The same transaction then looks the directory up by the newer name, and fails unless that leads there. A node's mark now has the time of its last move, and tells which name is the newer.

**Test.** `an_unsafe_recovery_finishes_a_move_that_it_has_half_undone` in the cluster tests' `restores.rs`.

**Cost.** `node abandon` walks all directories before it ends. In format 11 each move changes the mark.

**Still open**, as the known issue `two-names-are-one-directory`. Both names show until the command has ended. They stay if it is interrupted, if its query fails or takes longer than `--sql-timeout`, if an earlier release made the recovery,
or if the marks do not tell which is the newer: after a move in format 9, a second move in format 10, or one under a watch. The command then says so, unless it was interrupted. The fix above is the attempt, and this is where it fails.

Two other ways were ruled out by reasoning, and not built. A partition cannot drop the old name by itself: the new one, or any of its parents, may have been lost too, and only a walk from the root over one snapshot shows that.
Nor can the command guess: a program that was told that its move was done goes on under the new name, and deleting that one would hide its files and invite it to delete the rest.
