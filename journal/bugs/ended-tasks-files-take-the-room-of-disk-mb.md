# An ended task's files took the room of `disk_mb`

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Two tasks with `disk_mb` 90 ran one after the other on 100 MiB. The first left 200,000 files, and the second found the disk full.

**Cause.** The room was promised again at the report, while the keeper was still clearing.

**Fix.** While any room is promised, an attempt reports only when its folder has gone.

**Test.** `programs::scratch::the_room_of_disk_mb_is_free_of_the_cache_and_of_ended_tasks`, which fails with the binary from before the fix.

**Cost.** Such a result comes later by the time that clearing takes.
