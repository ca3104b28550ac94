# A file server's slow clock hid a change

**Found by** a model that read the code. Another reproduced it.

**How it showed.** A FUSE server kept whole seconds, and was a minute behind. A file of 2 MB was rewritten before each of eight tasks, and six got old bytes from the cache.

**Cause.** A worker waits until a file is one tick old, and took its age from two clocks.

**Fix.** On NFS, SMB and FUSE, the tick counts from the worker's first look at a version that seems younger than an hour.

**Test.** `disk::tests::a_file_servers_times_do_not_show_that_a_tick_has_passed`. It uses what the fix adds. The FUSE server showed the bug before the fix, and not after it.

**Cost.** The first task of a worker to read such a version waits for up to 20 ms, or 2 s if the server keeps whole seconds.

**What is left.** A clock that is over an hour behind, and other network file systems.
