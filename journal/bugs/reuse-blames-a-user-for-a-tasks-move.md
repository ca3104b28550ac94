# `--reuse` blamed a user for a task's move

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** An unchanged job whose function renamed a subfolder of an output failed under `--reuse`, saying that somebody had moved it.

**Cause.** Every move took a directory's writer away, and every moved directory counted as a user's.

**Fix.** A task's move keeps a directory's writer, as it does a file's. What a client has once moved stays the user's.

**Test.** `programs::reuse::remnants::a_folder_that_a_task_has_moved_is_no_users`.

**Cost.** It needs format 13. A directory that was moved before the upgrade counts as a user's.
