# A process whose main thread had exited had no limit on its memory

**Found by** a model that tested the release and had not written it.

**How it showed.** It held 400 MB under a limit of 100.

**Cause.** The status of a dead main thread has no sizes.

**Fix.** The keeper reads a living thread's.

**Test.** `crates/cli/tests/cluster/programs`: `a_process_whose_main_thread_has_exited…`.
