# A repair freed directories that lay within each other, if a watch had hidden their move

**How it showed.** In a kernel scenario, `b` was moved out of `a`, and `a` into `b`. Then `a` was watched, as by a refused `rmdir`, and an unsafe recovery undid the first move. The repair left no file of either directory.
In another scenario, a directory kept its older name because the newer had been watched.

**Cause.** The repair tells a cycle from a deleted tree, and a newer name from an older, by the time of the directory's last move. A watch took that mark's place, and the watch's end left no mark.

**Fix.** A directory can carry both marks, and `Node::with_watch` alone begins and ends a watch. A move that format 11 has forgotten stays forgotten.

**Test.** The two tests in the kernel scenarios' `two_names.rs` whose names end in `was_watched`.
