# A backlog that fills the memory starves later jobs

**How it showed.** While memory and not slots limited one job's backlog, another job's task that stated any memory did not start at the same priority. In the simulator such a task waited 73 s on six partitions, and 0.1 s on one.

**Cause.** A partition that had no worker made no claims. So its task's want always said that it had waited for no time, and never went before the backlog as a rival. And no worker came unasked, because the backlog left none with memory free.
The first guess, that reservations held the memory, was wrong: the kernel's test has no reserves.

**Fix.** A task with needs makes its claim whether or not its partition has a worker. The same task now waits 1.2 s, most of which is the lead that a rival needs.

**Test.** `a_task_on_a_partition_without_workers_gets_memory_that_a_backlog_fills` in the kernel's `claims.rs`, and `a_backlog_that_fills_the_memory_starves_no_later_job` in the simulator's `stories/needs.rs`. Both fail without the fix.

**Cost.** Partitions without workers now get their turns within one job too. The simulator's 600 tasks of many sizes take 40.5 s on six partitions, against 39.8 s.
