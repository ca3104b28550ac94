# Clearing a task's folder deleted what the program had mounted there

**How it showed.** `exec-cleanup-deletes-mounted-data`: a program bind-mounted a shared folder in its own, and timed out. All the
shared files were deleted.

**Cause.** `remove_dir_all` crosses mounts.

**Fix.** Our own walk enters only a folder that `rmdir` has called not empty, which it never says of a mount point. A keeper that
cannot clear everything runs no further program, and the worker removes the empty mount points when that keeper has gone.

**Test.** `programs::litter::what_a_program_has_mounted_in_its_folder_is_not_deleted`, which needs a worker that may mount.

**Cost.** None.
