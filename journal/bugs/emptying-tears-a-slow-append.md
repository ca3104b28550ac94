# Emptying a log tore a slow append

**Found by** the test `mount::appending::emptying_a_log_tears_no_append`, on a machine at a load of about 110.

**How it showed.** After `: > log`, the log held part of a `write`. Ten copies of the test beside eight busy loops on two cores
all failed, and in each the `open` had waited for far more than 2 s.

**Cause.** An `open` with `O_TRUNC` waits for a running append. The end of an asynchronous write never shows, so the wait ended
after 2 s, and it did so for every kind of write.

**Fix.** After those 2 s the mount asks Linux in which system call the appender waits. While that is a `write` to this file, the
`open` waits on. The limit remains for asynchronous writes, and where Linux does not show the call to a mount that is not root's.

Doing without `FUSE_ATOMIC_O_TRUNC` would have Linux lock the inode. It was not tried: the mount would no longer know that an
emptying belongs to the descriptor that is being opened.

**Test.** `emptying_a_log_waits_for_an_append_that_stalls` holds a `writev` up in a page fault. It fails without the fix.
