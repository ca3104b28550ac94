# Programs ignored the signals that their worker did

**How it showed.** Under a worker that was started by `nohup`, or by `&` in a script, `kill -HUP $$` or `kill -QUIT $$` did nothing, and the task was done. On another worker it failed. A blocked SIGALRM disabled a program's own time limit.

**Cause.** Ignored and blocked signals last through `exec`, from the worker to its keepers and their programs.

**Fix.** A keeper clears its mask, and catches the signals that it finds ignored. A caught signal is back at its default after `exec`.

**Test.** `cli`: `a_program_inherits_no_ignored_or_blocked_signal_from_its_worker`.

**Cost.** None. SIGILL, SIGFPE and SIGSEGV are left as they are, since Linux ends a program that faults even if it ignores them.
