# A neighbour that filled one disk failed a sound job that spawns

**Found by** a model that tested `ae769f58`.

**How it showed.** Another program took one store's disk into its reserve for 3 s. A finite, shrinking job then had 11,000 tasks failed as a runaway's, because one of them had spawned a child.

**Cause.** A job had run away if it spawned while its unfinished tasks took more disk than was left. That asked neither who had filled the disk, nor whether the job grew.

**Fix.** From that moment it must also grow by 32 MiB. `sys.part_growth.outgrew_disk_at` keeps its least size since then.

**Test.** `a_spawning_job_fails_if_it_goes_on_growing_while_its_tasks_take_more_disk_than_is_left`.
