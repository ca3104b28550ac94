# `--reuse` took a task for a first one though its program had waited

**Who found it.** A model that tested `--reuse`.

**How it showed.** A Python program waited for a writer, and submitted a reader without `after`. Once the writer wrote elsewhere, the reader was done with the old file.

**Cause.** The cluster did not know of the wait. A task that waits for nothing may read other jobs' outputs, as the first of a chained job.

**Fix.** No task of a job that grows is a first task. Such a job reads another job's output only if that is `given`. The commit decides from the kind of job, so the rule also holds for older clients.

| other option | why not |
| --- | --- |
| Mark the tasks that are submitted after the program has asked a future how it stands | It was the first fix, and has been deleted. It missed a wait for a file, for mail, or in another program |
| A task is first only if none of its job was done at its submission | A chain that is submitted slowly would need `given` or not by timing |
| Only the tasks of the first `submit` or `map` are first | In a loop over one reference, the later tasks would pass or fail by who commits first. Another program may also have added tasks before, and a first function could [skip its work for its old output](function-lists-its-own-old-output.md) |
| The wait adds an edge | A failure would skip the later tasks, and the edges would change their seals |

**Cost.** A chained Python job with `reuse=True` needs `given`. The error says so, whatever the timing. A job file is complete when it is submitted, and keeps its first tasks.

**Test.** `test_a_task_that_is_submitted_after_a_wait_does_not_read_a_dropped_output`, and the two tests after it.
