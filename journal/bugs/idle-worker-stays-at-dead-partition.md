# An idle worker stayed at a partition that was down

**How it showed.** `idle-worker-stays-at-dead-partition`: two stores of five and a worker died. The task's partition kept its majority and 64 slots were idle, but the task started again after 15 to 44 s.

**Cause.** A worker that gets no answer [holds its tasks still](../holding-tasks.md) for 10 s, and its free slots waited with them, even if it had no task. It then drew another partition at random, which could be down too.

**Fix.** After 2 s of silence, a worker with free slots looks for a partition that answers. If it has found one when its leases may have ended, a new incarnation takes the free slots there. The held tasks keep theirs.
If all stores stall, none answers, and the worker stays as it did.

**Test.** `sim`: `free_slots_leave_a_partition_that_is_down`. `worker`: `free_slots_go_to_a_refuge_and_held_tasks_keep_theirs`.

**Cost.** Such a worker sends up to four small reads at a time, which may need new connections. It takes a new name after 4.7 s of one partition's silence, where it waited for 14.7 s.
