# `fs get --recursive` wrote one file over another through a link

**How it showed.** A folder with `latest -> run1` was put, `latest/result` changed in the cluster, and the tree was got back. `run1/result` got the bytes of `latest/result`, and the exit code was 0.

**Cause.** Two of the cluster's names led to one local file.

**Fix.** Only one name of a local file is written, if possible its own. The others are then compared, and fail if they differ. To replace links instead would break a folder that links to another disk.

**Test.** `trees::a_link_does_not_let_one_file_overwrite_another`.
