# `srun mkdir -p $TMPDIR` failed

**Found by** a model that tested this round's fixes. No release had it.

**How it showed.** A lone rank's `srun` failed if `TMPDIR` did not exist.

**Cause.** Since [it has pipes](step-wipes-earlier-steps-output.md), it made the file in which several ranks' input is kept.

**Fix.** That file is made only if a rank reads from it.

**Test.** `slurm::steps::a_lone_rank_writes_to_pipes`. The tester's script failed without the fix, and passes.
