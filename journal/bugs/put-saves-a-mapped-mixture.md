# `fs put` saved a mixture of a file that was written through a shared map

**How it showed.** Another process kept rewriting the source through a memory map. Six runs of six saved bytes that the file had never held, and exited with 0.

**Cause.** [The earlier fix](put-saves-a-changing-file.md) went by the file's size and time. A write to a mapped page that is dirty already moves neither.

**Fix.** `SteadyFile` reads a regular file a second time before it reports the end, and compares the digests (XXH3, 128 bits). If they differ, the name is never linked.
A file whose size is not its length, as in `/proc`, is made up anew for each reading, and is read only once.

**Test.** `steady_file.rs`: `a_write_that_leaves_size_and_time_alone_is_noticed`.

**Cost.** The source is read twice, and from its disk twice if it is larger than the page cache.

**What no reader can notice.** If the writer rests in the middle of its change for both readings, the file did hold what was saved.
