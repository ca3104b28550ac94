# `--reuse` showed a task its follower's old output

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** An unchanged job gave 6, then 12, 18 and 24.

**Cause.** An input folder showed the old output of a later task.

**Fix.** The seal is also compared without what the earlier job added later. A task that must run fails on such a file.

**Test.** `programs::reuse::remnants::a_task_is_not_shown_its_followers_old_output`.

**Cost.** Some runs that were done now fail, and name the file.
