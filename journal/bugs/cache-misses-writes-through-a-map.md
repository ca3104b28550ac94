# The cache missed writes through a map

**Found by** a model that tested `e2210dd9`.

**How it showed.** A job read the old bytes of a mapped file that had been changed and flushed.

**Cause.** A write to a page that is dirty already changes no time.

**Fix.** A file that has changed in the last hour gets an `fdatasync` before it is read, so the next write counts. tmpfs has no such pages, and stays as it was.

**Test.** `test_a_task_reads_what_was_written_through_a_map` in `test_disks.py`. It fails on a build of `e2210dd9`.
