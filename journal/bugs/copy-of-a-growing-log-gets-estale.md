# A copy of a growing log got `ESTALE`

**Found by** a model that tested `e2210dd9`.

**How it showed.** Two machines appended to a log, and 7 to 10% of the copies by `sendfile` failed.

**Cause.** By reading, not traced: a request of 64 KiB or more counted as a `write` that might go on, so a reader's save left it out. Its pages got those bytes, and the reader was cut off when they were placed elsewhere.

**Fix.** [Pages no longer get unplaced bytes](reader-sees-an-append-in-a-wrong-place.md). That left 6 failures in 584 copies. So the mount now knows that Linux cuts one buffer only at 255 pages, and asks for the call's length only then.
Asking at every request of 64 KiB was tried first. It had no failure in 1,132 copies, but appending 64 MiB in writes of 128 KiB took 1.2 s in a debug build, against 0.5 s in the old release build.

A copy can still get `ESTALE` while a `write` of over 1 MiB is under way on its machine, or one of 64 KiB from a program that the mount may not trace.

**Test.** `mount::ordering::copies_of_a_growing_log_succeed`. It is a load, since nothing holds a `write` between its answer and its return. It fails with the binary of `e2210dd9`.
