# A background job lost its lock on a directory

**Found by** a model that tested the mount and had not written it.

**How it showed.** In `( flock 9; job & ) 9< directory`, another machine got the lock at once, and its line was lost.

**Cause.** The mount looked for the lock only in the process that had opened the directory.

**Fix.** When that process has ended, those who have its descriptor take its place.

**Test.** `mount::inheriting::a_background_job_keeps_its_lock_on_a_directory`.
