# A command crashed as it ended

**How it showed.** Once in about 1,400 `tablestack sql` commands, on an overloaded machine: a segmentation fault, which the kernel's log placed in glibc's `pthread_detach`.

**Cause.** By reading, since we could not bring it about again. A command ended its runtime without waiting, and so detached its threads just as they ended.
A thread that finds itself detached frees its stack, and `pthread_detach` may still read from there.

**Fix.** A command, and a store that stops, wait up to a quarter of a second for their runtime's threads, and join them.

**Test.** None. The window is a few instructions inside the C library, and nothing shows that the fix was the right one but that the crash has not been seen since.

**Cost.** A command that still has a thread blocked, on standard input say, ends a quarter of a second later.
