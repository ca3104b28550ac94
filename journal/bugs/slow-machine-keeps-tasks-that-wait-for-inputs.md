# A slow machine kept tasks that waited for their inputs

**Found by** a model that tested the verdicts on slow machines.

**How it showed.** A machine was found slow 12 s after it began to fetch its programs' inputs. It kept them, unstarted, for over 30 s beside five idle machines. Likewise eight `sim` tasks that were uploading held a night of 45 s for over 150 s.

**Cause.** An attempt older than 10 s was given up only if it was known to be saving. Its wait for inputs counted as work, and a `sim` task that saved in its slots was not known to save.

**Fix.** A program's or function's age counts from when its work begins. A `sim` task's work is its sleep, a `collect` task has none, and the rest of their time counts as saving does.

**Tests.** `a_slow_worker_does_not_take_a_wait_for_inputs_for_work` and `a_slow_worker_abandons_a_built_in_task_that_has_moved_bytes_for_longer_than_it_sleeps`.

**What is left.** What a function reads or writes while it runs still counts as its work, and so does an export.
