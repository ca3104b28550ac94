# A program that obeyed SIGTERM was done

**How it showed.** `exec-done-though-told-to-stop`: all of a worker's processes got SIGTERM, the program 50 ms first. The task was done with 7 of 100 lines.

**Cause.** The worker doubted only an exit by a signal, and this program exited with 0.

**Fix.** [The keeper waits before it reports an exit](../ends-of-tasks.md#a-program-that-obeys-sigterm).

**Test.** `cli`: `a_program_that_obeys_a_signal…`.
