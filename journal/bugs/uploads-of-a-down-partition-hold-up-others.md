# Uploads of tasks whose partition was down held up other tasks

**How it showed.** By reading, and then in the simulator. Three tasks with outputs of 20 MiB lost their partition. A task of another partition, in the same worker process, then took 14 s for its 100 kB.

**Cause.** All uploads of a process stood in one line for its throttle. Those that had been admitted waited for their partition, and the first in line was [held still](../holding-tasks.md), until their session was given up.

**Fix.** Each work partition has a line of its own, and one of its uploads is always admitted.

**Test.** `uploads_of_tasks_whose_partition_is_down_hold_up_no_other_tasks` in the simulator.

**Cost.** At the throttle's lowest limit, a process has one upload in flight for each partition at which it works, and not one in all.

**The buffer** had the same flaw, as the known issue `held-tasks-keep-the-buffers`. Tasks that are held keep their memory and their places in line, so others with large files waited for 14 s.
That memory is free only once they are stopped, and a stall of 10 s must rerun no task. A share for each partition would idle the rest whenever a process works at few.

So while some partition has failed to renew its leases, the tasks of the others may use a *spare* of a quarter of `--buffer`. It opens a second later, so that partitions which went down together are all known, and none of their tasks gets in.
The wait now ends about 6 s after the partition fell silent. The test is `tasks_whose_partition_is_down_do_not_keep_the_buffer_from_others`.
The cost is up to 64 MiB more during an outage. A second partition that goes down during the first one's outage can keep the spare until the first one's tasks are given up.
