# A task that was passed could wait without end

**Found by** a model that tested `ae769f58`.

**How it showed.** Sixteen tasks read files that lay on one machine, which was kept full by more urgent tasks. They had not started after 30 s, while 21,000 tasks of another job of their priority ran.

**Cause.** [A task is passed](../passing.md) while the worker that has its inputs asks for a reserve, on the guess that this one will soon come to it. Nothing bounded that.

**Fix.** Only a task that has been ready for less than three seconds is passed. To count from its first passing would need a row for each.

**Cost.** Tasks that have stood in a queue for longer go to a nearer worker only if that has room, as in format 14.

**Test.** `a_task_does_not_wait_for_long_for_a_machine_that_is_busy_with_more_urgent_work`, in the simulator.
