# A program that waited for SIGTERM was done with half its output

**Found by** a model that tested the release and had not written it.

**How it showed.** SIGTERM went to a worker and its program, which took it by `sigtimedwait` and exited with 0. The task was done with 12 of 60 lines.

**Cause.** Only a program that showed a handler was distrusted.

**Fix.** No exit counts within half a second of the worker's signal. For the keeper's own wait, a blocked or awaited SIGTERM counts as a handler.

**Test.** `crates/cli/tests/cluster/programs`: `a_program_that_waits_for_the_signal…`.

**Cost.** A program that happens to end in that half second runs again. One that is signalled without its keeper and takes longer to exit is still believed: Linux does not tell who got a signal, and to believe no exit would end draining.
