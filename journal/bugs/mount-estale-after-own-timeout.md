# A file's only writer got `ESTALE` after its own timeout

**How it showed.** `mount-estale-after-own-timeout.py`: one `fsync` timed out and took effect. Every later one gave `ESTALE`.

**Cause.** The mount could not tell its own save from another machine's.

**Fix.** Each save leaves a random number on its version (`FileOp::Sign`). The next save looks for the numbers of those that got
no answer, and goes on from there. The dedup table could have told too, but only for five minutes. If another machine has saved
meanwhile as well, an appender still gets `ESTALE`, since its bytes may be in that version already.

**Test.** `mount::sharing::a_writer_goes_on_after_a_save_that_timed_out`.

**Cost.** The format: a new step of a transaction.
