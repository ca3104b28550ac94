# The cache missed writes through a map on tmpfs

**Found by** a model that read the code.

**How it showed.** A large `file://` input on tmpfs was changed through a map. The next task got the old bytes.

**Cause.** On tmpfs such a write may leave the file's times as they are, and the cache of inputs goes by those.

**Fix.** An input with a file on tmpfs is not cached. `--reuse` still goes by the times, as `make` does.

**Test.** `test_a_task_reads_what_was_written_through_a_map_on_tmpfs` in `test_disks.py`.

**Cost.** Each task copies such an input, from memory.
