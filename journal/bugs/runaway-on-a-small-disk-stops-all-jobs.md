# A runaway on a small disk stopped all jobs

**Found by** a model that tested [the fix](one-full-disk-fails-a-spawning-job.md) that caused it.

**How it showed.** A function spawned without end on a store with 176 or 106 MiB above its reserve. The store filled, another job did not run in 25 s, and a put was refused. With 276 MiB all was well.

**Cause.** A job had to grow by 32 MiB after it had outgrown the disk, and the rule had no slack for that. Tasks of 78 MiB took 150 MiB of log, and 198 MiB while their checkpoints were written. Besides, a partition began to count only when one of its own tasks spawned, so each might want its 32 MiB in turn.

**Fix.** Each partition looks whenever spawned tasks come to it, so all judge at about the same time. Growth counts from when the job takes half as much as is left, and a quarter is enough. A steady runaway is then failed about when it outgrows the disk, as in `ae769f58`. That alone passed the script once in three runs, so tasks also count twice, for their checkpoints. Growth while nothing is left does not count, [since a neighbour may be to blame](one-full-disk-fails-a-fanning-job.md).

**Test.** `a_runaway_on_a_small_disk_fails_at_once_on_all_its_partitions`.

**What is left.** On a debug build the script passed 3 of 3 times with 176 MiB, and 2 of 2 with 106. [With 56 the store stayed short, for another reason](failed-runaway-fills-a-nearly-full-disk.md).

**Cost.** A sound job that fans out may use less of a small disk than before. From format 15 a share says whether its tasks were spawned. A runaway that meets a full disk before it has grown by that quarter is stopped with all others, and fails once there is room again.
