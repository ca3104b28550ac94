# plain-job-starves-behind-tasks-with-memory

While tasks that stated `memory_mb` filled the workers, another owner's tasks that stated none got no slot.

**Who found it.** A model that tested the scheduler.

**How it showed.** Four workers ran a long job whose tasks asked for a little memory. Another owner submitted six jobs of one plain task each. One run ended with:

    after 81 s, 1 of the second owner's 6 tasks are done, and 312 more of the first owner's

**Cause.** A plain task makes no claim, so it never ages, and always yielded to a rival that had waited.

**Fix.** A rival of the same priority no longer goes first if its job is ahead of its [share](../shares-of-slot-time.md). The simulator's story `plain_tasks_get_as_much_as_those_that_state_their_memory` demands even shares.
