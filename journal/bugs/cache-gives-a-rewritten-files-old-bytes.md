# The cache gave a rewritten file's old bytes

**Found by** a model that tested `e2210dd9`.

**How it showed.** On a disk that keeps whole seconds, 18 of 20 jobs read an earlier step's bytes.

**Cause.** A file could change again within the tick of its times, after it had been read.

**Fix.** `settle` in `disk.rs` waits until the ctime is a tick old before it reads: 2 s without a fraction, and otherwise 20 ms. A file server whose clock is behind defeats it.

**Test.** `test_a_task_reads_a_rewritten_file_on_a_disk_that_keeps_whole_seconds` in `test_disks.py`. It fails on a build of `e2210dd9`.
