# `srun` died of its rank's warning

**Found by** a model that tested this round's fixes. No release had it.

**How it showed.** `--signal=PWR` killed `srun` and its lone rank.

**Cause.** Since [it stays](step-wipes-earlier-steps-output.md), `srun` gets the warning, and it passed on only ten signals.

**Fix.** It passes on every named signal that it can catch, but for SIGCHLD, SIGPIPE and those of its own faults.

**Test.** `slurm::steps::a_background_step_ignores_no_interrupt`. The tester's script failed without the fix, and passes.
