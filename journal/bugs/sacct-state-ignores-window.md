# sacct --state ignored its window

**Found by** a model that tested the release and had not written it.

**How it showed.** `sacct -s R -S t1 -E t2` omitted a job that ran all through the window, and `-s CD` listed it though it completed later.

**Cause.** The filter looked at the present state.

**Fix.** It compares the window with the job's times. Without `-E`, the ended states reach until now, where Slurm would list nothing.

**Test.** `crates/cli/tests/cluster/slurm`: `a_state_is_looked_for_within_the_window`.
