# After an unsafe recovery, SQL left out the files under one of a directory's two names

**How it showed.** Beside [another bug](deleting-one-name-empties-the-other.md): `fs get` read a file by both paths, and `select path from files` had only one. By reading, a query also went on until its memory ran out if one name had been moved into the directory itself.

**Cause.** The walk from the root kept one path for each directory of a level, used up a directory's spread and borrowed names at the first visit, and took the tree to have an end.

**Fix.** It follows every path, and leaves one that goes in a circle, after a few rounds at most.

**Test.** `a_directory_with_two_names_is_shown_under_both_and_outlasts_the_deletion_of_one` in the cluster tests' `restores.rs`.

**Cost.** None.
