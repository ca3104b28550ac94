# `--reuse` took a task for a first one though its program had waited

**Who found it.** A model that tested `--reuse`.

**How it showed.** A Python program waited for a writer's result, and submitted a reader without `after`. Once the writer wrote elsewhere, the reader was done with the old file.

**Cause.** The cluster did not know of the wait. A task that waits for nothing may read other jobs' outputs, as the first of a chained job.

**Fix.** The client marks every task that it submits after its program has asked any of the job's futures or maps how it stands. That follows the program's order, and not the tasks' timing.
The commit likewise marks the tasks that a function spawns, if the function waited or wrote files. A marked task is no first task.

| other option | why not |
| --- | --- |
| A task is first only if none of its job was done at its submission | A chain that is submitted slowly would need `given` or not by timing |
| No task of a Python job is first | It refuses chains that need no guess |
| The wait adds an edge | A failure would skip the later tasks, and the edges would change their seals |

**Left.** A wait for a file or a message, or one in another program, is not seen.

**Test.** `test_a_task_that_is_submitted_after_a_wait_does_not_read_a_dropped_output`, and the two tests after it.
