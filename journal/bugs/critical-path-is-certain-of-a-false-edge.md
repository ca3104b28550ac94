# The critical path was certain of an edge that did not exist

**Found by** a model that tested `e2210dd9`.

**How it showed.** In a job without dependencies, task 1999 had waited for task 0, with `certain` true.

**Cause.** The walk goes back by `ready_at`. That is also set when a task is saved or retried, and a task that ended at that instant passed for the prerequisite.

**Fix.** From format 15 a task's row says whether a prerequisite set its `ready_at`. The news of a prerequisite that was done before its edge came has the time of that end. A flag for having any prerequisite would have missed that case, and retries.

**Test.** `lineage::a_task_that_is_saved_as_another_ends_has_not_waited_for_that` in the kernel's scenarios, which needs the new flag. The script runs the whole view.

**Cost.** One more stored byte for each task, and none in a done task's memory.
