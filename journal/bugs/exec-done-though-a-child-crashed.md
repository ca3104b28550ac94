# A task was done though the child that wrote its output had crashed

**How it showed.** By reading the keeper: it waited for a program's children, and dropped how they ended.

**Fix.** The keeper is the only process that sees an orphan's end. A crash, or a failure on a full disk, fails the attempt.
Other codes, SIGTERM and SIGKILL do not, since `>(grep word)` and `kill -9 $server` are ordinary.

**Test.** `cli`: `a_process_that_crashes_after_the_program…`.
