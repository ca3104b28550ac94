# An unsafe recovery renamed directories that tasks had only read

**Found by** a model that tested earlier fixes, as a lead. Another reproduced it.

**How it showed.** Tasks listed 24 directories, and a store was paused at once. After the other two replicas of a partition were abandoned, three of the directories were `/lost+found-*`.

**Cause.** A listing sets a watch, and so borrows the only copy of the directory's row. The home then lost the row's return.

**Fix.** From format 15 the home keeps a directory's row while it is lent, in `lent_directories`. A repair puts back each that nobody returns. That is the state which a slightly greater loss would have left, and the repair already mends those.
A shared loan now ends in a repair without a message, which the home would take for a deletion.

**Test.** `two_names::a_directory_that_was_only_listed_keeps_its_name`, and `a_directory_that_its_borrower_has_deleted_stays_deleted` beside it.

**Cost.** A row for each directory that is lent to be changed.

**What is left.** A file's row that is lent has no such copy. `--reuse` changes the rows of the files that it reuses or reads, so these count as just changed.
