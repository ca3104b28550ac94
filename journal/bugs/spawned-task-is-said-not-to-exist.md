# A task that had just been spawned was said not to exist

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** `log` of a child, right after its parent's result, raised `NotFound` in 8 of 150 tries.

**Cause.** The parent's result is visible while its children are still on their way to their partitions.

**Fix.** A `TaskId` from `spawn` is marked as such, and `log` and `cancel_task` wait for that task while the job runs, for the client's timeout at most. By `TaskId`, none of 75 tries missed then.

**What that left.** By a plain string, 1 of 75 still missed, and the command line could too. We tried to wait once for all that the job's partitions had sent each other, and then to ask again. With 1,000 children of 4 kB the last was still not found, and we did not learn why, so that was taken out.

**Second fix.** A lookup that misses takes the mark of each stream to the task's home, waits for those marks there, and asks again. Python and `task explain`, `log` and `cancel` do so. With 3,000 children of 3.5 kB, four of five ways of asking missed the last child before.

**Left.** An observer may not read the marks, and a cluster of format 12 has none. So the wait for a `TaskId` stays, and an observer can still miss a task that is on its way.

**Test.** `python/tests/test_job_endings.py`: `a_task_that_was_just_spawned_can_be_asked_for` and `a_task_on_its_way_is_found_by_its_id_alone`.
