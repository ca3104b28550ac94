# Times hid changes from `tar` and `make`

**How it showed.** An incremental `tar` restored an old version, and `make` missed a new file.

**Cause.** `ctime` was the time of modification, and a directory's never moved.

**Fix.** [Both move](../mount-times.md).

**Test.** `mount::saving::tar_and_make_notice_changes_and_nothing_else`.

**Cost.** A `stat` of a directory lists it.
