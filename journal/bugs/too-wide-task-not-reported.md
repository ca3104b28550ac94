# A task that was too wide said that it waited for its turn

**How it showed.** `too-wide-task-not-reported`: after the only wide worker had left, 35 of 40 wide tasks said that they waited for `slots`.

**Cause.** A partition judged by the workers that had come to it. It does not hear what becomes of one that it has sent on, nor of one that never came. So it could be wrong either way.

**Fix.** For a wide task, or while a worker is set aside, the partition no longer judges. SQL and `task explain` put together what all work partitions know, as `workers` does.

**Test.** `sql::instants::a_task_waits_for_a_wider_worker_exactly_while_the_cluster_has_none`.

**Cost.** A query for `waits_for` takes one more round trip. For such a task it takes two, and it and `task explain` then need every work partition. There is a new read, `ListWorkers`.
