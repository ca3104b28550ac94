# A program that obeyed SIGINT along with its worker was done

**How it showed.** By reading the keeper, which must die of the signal that stops its worker.

**Cause.** A script's `&` starts the worker with SIGINT ignored. The worker handles it all the same, but the keeper caught each ignored signal to no effect.
So after `scancel --signal=INT` it lived to report the program's early exit.

**Fix.** A keeper dies of SIGINT and SIGTERM, however its worker was started.

**Test.** `cli`: `a_program_that_obeys_an_interrupt…`.
