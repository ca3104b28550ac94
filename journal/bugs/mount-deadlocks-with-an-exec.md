# An `exec` could deadlock with the mount

**Found by** a model that read Linux's source.

**How it showed.** It has not shown: Linux 7.3 does not block there. Older kernels close files under the lock that a read of `/proc/PID/io` needs.

**Cause.** A `close` read that file to learn whether an append was unfinished.

**Fix.** A writer's own `close` reads it no more. Other reads of `io`, `maps` and `syscall` run on a thread of their own, and are given up after a second.

**Test.** `mount::appending::an_exec_saves_an_append`, which can fail only on an older kernel, and has not run on one.
