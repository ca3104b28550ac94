# A worker that panicked was gone, while its process looked well

**How it showed.** Found by reading. No input is known that makes a worker's own loop panic. With one planted, the process went on without that worker's slots, and so systemd did not restart it.

**Cause.** The runtime swallows a spawned future's panic, and the main thread waited only for signals.

**Fix.** The panic wakes the main thread. The other workers leave as on SIGTERM, and the process exits with 1. The tasks of the one that panicked run again when their leases end, as after any death.
A panic [in an attempt](panic-keeps-its-lease.md) still fails only that attempt.

**Test.** `cli`: `if_a_worker_panics_the_others_leave_and_the_process_fails`.

**Cost.** Where nothing restarts the process, as under `up`, its sound workers are gone too.
