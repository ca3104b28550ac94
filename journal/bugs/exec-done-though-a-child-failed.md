# A task was done though its background writer had failed

**Found by** a model that read the code and the manual, and had not written them.

**How it showed.** By reading: after `>(sort > out)` exited with an error or was killed for memory, the task was done with what it had written.

**Cause.** The keeper counted only crashes, and failures on a full disk.

**Fix.** Any failure of a process that nobody waited for fails the attempt. The exceptions are the ways in which a program dismisses a helper: SIGTERM, SIGINT, SIGHUP, SIGPIPE, and a SIGKILL that was sent before the program ended.

**Test.** `crates/cli/tests/cluster/programs`: `a_process_that_fails_after_the_program…`.

**Cost.** `>(grep word > out)` can now fail its task when nothing matches, and needs `|| true`. A child that its own shell has reaped stays unseen, as it does on a local machine.
