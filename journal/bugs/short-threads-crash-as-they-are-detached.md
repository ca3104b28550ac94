# Short threads could crash a command as they were detached

**How it showed.** It has not. It was found by reading, after [a crash of the same kind](command-crashes-at-exit.md).

**Cause.** The threads that wait for Ctrl-C, write `exec`'s job, and read and place a job file were detached as they began. Each can end at once, and so just as `pthread_detach` reads its stack.

**Fix.** `threads::detach` keeps such a thread from ending until it has been detached.

**Test.** None, since the window is a few instructions inside the C library.

**Cost.** None.
