# Uploads of tasks whose partition was down held up other tasks

**How it showed.** By reading, and then in the simulator. Three tasks with outputs of 20 MiB lost their partition. A task of another partition, in the same worker process, then took 14 s for its 100 kB.

**Cause.** All uploads of a process stood in one line for its throttle. Those that had been admitted waited for their partition, and the first in line was [held still](../holding-tasks.md), until their session was given up.

**Fix.** Each work partition has a line of its own, and one of its uploads is always admitted.

**Test.** `uploads_of_tasks_whose_partition_is_down_hold_up_no_other_tasks` in the simulator.

**Cost.** At the throttle's lowest limit, a process has one upload in flight for each partition at which it works, and not one in all.

**Limits.** Tasks that are held keep their memory. If they have all of the process's 256 MiB for buffers, others with large files still wait for those 15 s.
That is the known issue `held-tasks-keep-the-buffers`, whose script shows 14 s. No fix was tried. Their bytes are in that memory, so it is free only once they are stopped, and a stall of 10 s must rerun no task.
To lend it twice would break the bound, and a share for each partition would idle the rest whenever a process works at few.
