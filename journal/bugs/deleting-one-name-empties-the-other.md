# After an unsafe recovery, deleting a directory's old name emptied its new one

**How it showed.** By reading, and then on real processes. Twelve directories were moved in the lost time, and two had both names afterwards. `fs rm --recursive` of the old names deleted their files, which had been saved long before, under the new names too.
In scenarios, a file that was saved by the other name just after the deletion was acknowledged and then lost. So was one that was saved by a name that had come back, while the purge from the lost time was still on its way.

**Cause.** A purge takes for granted that no path reaches the directory. [An earlier fix](directory-with-two-names-is-half-deleted.md) only had all partitions agree that it was empty.

**Fix.** Once an unsafe recovery has lost what others had acted on, a directory's maker spares it if it was moved, or its purge was asked for, before that was found. While that is in doubt, such purges are put off.
A first version put off all purges, but a doubt lasts for ever if a second unsafe recovery has lost its answer.
The maker may itself have lost the move. So the node is marked, and every partition that it comes to tells the maker, and tells it again after an unsafe recovery.

Sparing every old directory would have been simpler, but would have kept the rows of a whole night for good. Looking for the other name takes a scan of all names, while they move.

**Test.** `two_names.rs` and `shuffled_losses.rs` among the kernel's scenarios. The simulator's `--unsafe-recovery --bystanders` now moves directories too. The earlier fix's tests of two names run in format 9.

**Cost.** Format 10 has a mark, a variable, two tables and two partition messages more. A moved directory has a row at its maker and wherever its name has been, with a message to make each and one to remove it. A spared directory keeps its memory and disk for good, also if it had only one name.

**Limits.** Format 9 kept no record of moves, and the news of a move can be late or lost. From format 11 on, [every older directory is spared](unheard-move-empties-the-other-name.md).
The two names are still one directory, so [deleting it file by file empties both](file-by-file-deletion-empties-both-names.md).
