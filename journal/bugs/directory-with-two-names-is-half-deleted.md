# After an unsafe recovery, a deleted directory kept old files and lost new ones

**How it showed.** Seed 16871 of `shuffled_losses.rs`. A directory had been moved in the lost time, and had both names. It was deleted by one. By the other, one partition went on reading a file that the rest did not have.
In a scenario, a file that was then saved under that name was acknowledged, and vanished. In seed 502689 the deletion itself was in the lost time, and the name came back.

**Cause.** No path reaches a deleted directory, so its loans are left to fall idle, and what comes back from them is freed. That mark also passed to the name's next loan.

**Fix.** Once an unsafe recovery has lost what others had acted on, a purge recalls the directory's loans, and a new exclusive loan drops the mark. A recount recalls the loans of directories that were purged before.

**Test.** `a_directory_that_was_deleted_in_the_lost_time_is_empty_for_all`, `a_directory_that_is_deleted_by_one_of_two_names_is_empty_for_all` and `a_directory_that_is_deleted_by_one_of_two_names_keeps_what_is_saved_by_the_other` among the kernel's scenarios.

**Cost.** In such a cluster, one more message for each lent name of a deleted directory.

**Limits.** A purge follows its deletion by a moment. What is saved by the other name in that moment is deleted with the rest. From format 10 on, [such a directory is not purged](deleting-one-name-empties-the-other.md).
