# First team directory fails a moved read

**Found by** a model that tested `e2210dd9`.

**How it showed.** A submitter reads a large file whose folder is moved meanwhile. An admin then gives an unrelated team the cluster's first directory. The read fails with "deleted or replaced", by `fs get`, in Python and on a mount. Either step alone is harmless. 3 of 3.

**Cause,** as read at that commit. `crates/client/src/files/tickets.rs:28` can get a ticket only by the file's old path. Hand out tickets before any team has a directory, or list this case.

**Not fixed.** No code was tried. It needs tickets for every submitter of every cluster, from the start. [The script](../../../checks/known/record/first-team-directory-fails-a-moved-read.py) shows it.
