# The cache took the room of `disk_mb`

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** On a scratch disk of 100 MiB, a task with `disk_mb` 90 failed at 80, since the cache still had an ended task's input.

**Cause.** The worker offered the whole disk, and the cache kept a quarter of it.

**Fix.** The cache keeps out of the room that the process's attempts have been promised. It is trimmed before such a program starts, when that has locked its own inputs, and before such a function.

**Test.** `programs::scratch::the_room_of_disk_mb_is_free_of_the_cache_and_of_ended_tasks`, which fails with the binary from before the fix.

**Cost.** The room that running tasks have filled counts twice, so a crowded disk keeps fewer unused inputs.
