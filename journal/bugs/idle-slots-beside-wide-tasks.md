# Slots idled beside a backlog of wide tasks

**How it showed.** Two workers have 8 slots each. One job has 200 tasks of 5 slots and 3 s, which leave 3 slots idle on each worker. A second job has 60 tasks of one slot and 0.1 s, which would need a second of those idle slots.
After 7 s only 7 to 11 of them were done, whether the first job's priority was 0 or 50.

**Cause.** Only the partition that ran a wide task could fill [the gaps](../wide-tasks.md) beside it. That partition kept the worker for its next wide task, even if it had no short one.
And any other partition did not know what the worker was running, so it kept all the free slots for a wide task of its own.

**Fix.** A kept worker whose gaps stay empty is sent to a partition that has tasks of one slot. Each exchange names the widest task that the worker runs elsewhere.
A wide task of a higher priority is promised only the slots that it needs kept.

**A wrong guess.** Naming the widest task seemed enough. With only that, the test's short job ended after 2,009 simulated seconds. It now takes 4.5, where 2 would be perfect.

**Test.** [`short_tasks_of_any_partition_use_the_slots_that_long_wide_ones_leave_over()`](../../crates/testing/sim/src/stories/slots.rs).

**Cost.** If the running wide task ends while its worker is away, a task of the other partition gets those slots, and the kept one waits for another worker.
