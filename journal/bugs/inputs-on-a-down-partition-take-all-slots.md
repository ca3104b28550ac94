# Tasks whose inputs were on a partition that was down took every slot

**How it showed.** One task in twenty read a large file whose bulk partition was down. On four slots the job stopped at 76 of 400 tasks, for as long as the outage lasted. An unrelated job of 50 empty tasks took 30 s.

**Cause.** [The earlier fix](down-partition-takes-all-slots.md) was for tasks that wait for names. These had their names, and waited for bytes at their worker, for 15 s at a time. Then they went back to the head of their queue.

**Fix.** The worker says which partition did not answer. The task [waits aside](../../crates/os/scheduler/src/attempts/outages.rs) until that partition confirms a probe, and so does every task that is meanwhile found to read a file there.
An upload that fails is given back as before, since the next can go elsewhere.

**Test.** `tasks_whose_inputs_are_on_a_partition_that_is_down_leave_the_slots_to_others` in the simulator. `a_task_whose_upload_meets_an_outage_goes_to_another_partition` guards the exception.

**Cost.** Format 10, for an outcome, a table and the probe. Such a task waits for the partition's majority, also if its input is replaced meanwhile, or is one that its function would not have opened.

**Limits.** Each work partition learns of an outage by itself, so its first such tasks hold their slots for 15 s. So does, once, each task that lacks a message's body or a function's argument.
