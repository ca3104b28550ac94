# A data folder stayed locked while another thread started a process

**Found by** CI, where `a_later_plan_deletes_an_earlier_ones_folder_only_once_nobody_uses_it` failed once, after two whole runs had passed here.

**Cause.** A `Folder` let go of its lock by closing the descriptor. Two other tests of that binary start a process, which has a copy of every descriptor until it runs its program.
With just those tests beside it, the test failed in 52 of 300 runs, and without them in none. [The log's lock](log-lock-held-for-a-moment.md) had the same cause, and we had not looked further.
A store starts processes for SQL, so a restore could have left an earlier plan's folder until its switch.

**Fix.** `Folder` unlocks as it is dropped, which holds for all copies of the descriptor. So do the locks of a worker's cache, where the last worker to leave could have left the cache behind. Those of backups end with their command.

**Test.** `a_dropped_folder_is_free_though_a_child_still_has_its_descriptor` keeps such a copy, and the cache has a like test. The 300 runs now all pass.

**Cost.** None.
