# Retried array passes its limit

**Found by** a model that tested `e2210dd9`.

**How it showed.** An element of a Slurm array with `%1` is cancelled, and the queue is later cancelled and retried. Two elements then run at once. `sbatch` has no `afterany`, so only `%N` has this flaw. 3 of 3.

**Cause,** as read at that commit. `os/scheduler/src/tasks/graph.rs:63` counts a doomed prerequisite as satisfied, and a retry does not take that back.

**Not fixed.** No code was tried. Taking back the count would mend only this case, since a retry revives every failed element whose turn has passed. It needs a real limit in the scheduler. [The script](../../../checks/known/assorted/retried-array-passes-its-limit.py) shows it.
