# Endless spawn stops all jobs

**Found by** a model that tested `e2210dd9`.

**How it showed.** A function spawns without end, on a store with 1.4 GB of disk and the default reserve. Within 15 s no other job runs, and a file of one byte is refused. docs/python.md admits it. 3 of 3.

**Cause,** as read at that commit. `db/store/src/pressure.rs` refuses everybody alike, and nothing bounds one job's waiting tasks. Stop the job that has grown most.

**Fix.** Each entry says how much disk is left. If a task spawns while its job's unfinished tasks take more than that, and [they go on growing](one-full-disk-fails-a-spawning-job.md), the job's remaining tasks fail.
The script then passed twice on a debug build: other jobs ran throughout. In the first run the free disk was lowest at 1,100 MiB, of the samples taken every five seconds, where the reserve is 1,024.

**Test.** `a_spawning_job_fails_if_it_goes_on_growing_while_its_tasks_take_more_disk_than_is_left`. Its first form passed only after other tests had agreed on format 15.
