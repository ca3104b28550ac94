# Tasks whose inputs were on a partition that was down took every slot

**How it showed.** One task in twenty read a large file whose bulk partition was down. On four slots the job stopped at 76 of 400 tasks, for as long as the outage lasted. An unrelated job of 50 empty tasks took 30 s.

**Cause.** [The earlier fix](down-partition-takes-all-slots.md) was for tasks that wait for names. These had their names, and waited for bytes at their worker, for 15 s at a time. Then they went back to the head of their queue.

**Fix.** The worker says which partition did not answer. The task [waits aside](../../crates/os/scheduler/src/attempts/waits.rs) until that partition confirms a probe, and if it was bytes that were asked for, so does every task that is meanwhile found to read a file there, on any partition.
An upload that fails is given back as before, since the next can go elsewhere.

**Test.** `tasks_whose_inputs_are_on_a_partition_that_is_down_leave_the_slots_to_others` in the simulator. `a_task_whose_upload_meets_an_outage_goes_to_another_partition` and the kernel's `readers_of_a_partitions_files_wait_only_if_a_worker_could_get_no_bytes_from_it` guard the exceptions.

**Cost.** Format 10, for an outcome, a table and two partition messages. Such a task waits for the partition's majority, also if its input is one that its function would not have opened. Before format 11 it did so even [if its input was replaced](replaced-input-waits-behind-a-stranded-one.md).

**Limits.** The first such tasks of an outage hold their slots for 15 s, unless the stores refuse connections. So does, once, each task that lacks a message's body or a function's argument.
That is the known issue [`first-readers-of-an-outage-hold-slots`](first-readers-of-an-outage-hold-slots.md).
Tasks whose input only a dead store has, of a partition that is up, needed [another fix](readers-of-a-stranded-file-hold-slots.md).
