# The only machine that suits long tasks rested between them

**Found by** a model that tested [the fix for short tasks](only-suitable-machine-rests-for-ever.md).

**How it showed.** One machine had the only licence, and a slow link. Its programs worked for 11 s and saved for 4 s. They began after 0, 28 and 72 s, and not every 16 s.

**Cause.** Only a task that a worker has given up can show that it is needed. These were too dear to give up, but the worker rested all the same, and for longer each time.

**Fix.** A worker does not rest while all its attempts have worked for over 10 s, and for longer than they have saved. It rests as soon as a verdict finds one that is young or has saved for too long.

**Not chosen.** To count any task that was ready before the rest. In a night with a backlog all are, so a slow machine would always think itself needed.

**Test.** `a_slow_worker_rests_only_once_its_long_task_has_saved_for_longer_than_it_worked`.

**What is left.** Young tasks that may run only once cause a rest and are not given up, so they cannot show that their machine is needed.
