# A neighbour that filled one disk failed a sound job that fans out

**Found by** a model that tested [the fix for shrinking jobs](one-full-disk-fails-a-spawning-job.md).

**How it showed.** Another program took one store's disk into its reserve for 5 s, while a finite job spawned 80 MB of children. Thousands of them failed as a runaway's.

**Cause.** With nothing left, any job has outgrown the disk, and this one then grew by 32 MiB.

**Fix.** A job has outgrown the disk only if that happened while some room was left. One that runs away while something else has filled the disk is stopped with all others, and fails once there is room again.

**Test.** `a_spawning_job_fails_if_it_goes_on_growing_while_its_tasks_take_more_disk_than_is_left`.
