# Another job's narrow tasks starved a wide one

**How it showed.** `wide-task-starved-by-other-job`: a task of 8 slots had not started after 30 s and 350 narrow tasks, while 6 of its worker's 8 slots idled.

**Cause.** Each entry worked out anew whose turn it was. The wide task's job held 2 slots elsewhere, so the other job came first whenever it held fewer, and took those of the wide worker.

**Fix.** A queue whose turn has come, and whose task does not fit yet, makes a *claim*. That is a row, and puts the queue first within its priority until it has started a task.

**Test.** `kernel`: `a_wide_task_keeps_its_turn_though_its_job_holds_more_slots_than_another`.

**Cost.** A new table, `claims`, in format 9. A narrow task that becomes ready later now waits behind the claim, also if it comes earlier in the file.
