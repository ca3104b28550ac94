# A `chmod` missed those who stood in the directory

**Found by** a model that tested the mount and had not written it.

**How it showed.** After `chmod 700` on another machine, another user's process still listed, read and deleted in its working directory.

**Cause.** Only a lookup of the directory's own name refreshed its mode.

**Fix.** Every answer that has the directory's node refreshes it, and rights are checked after that.

**Test.** `mount::standing::a_chmod_reaches_those_who_stand_in_the_directory`.

**Cost.** A `stat` or `access` of a directory asks the cluster for its mode.
