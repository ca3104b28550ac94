# The % of --array had no effect

**Found by** a model that read the code and the manual, and had not written them.

**How it showed.** Elements that had to run one at a time ran together, after a warning.

**Cause.** A task could wait only for another's success.

**Fix.** A task may follow any end. With a limit of n, the elements form n lanes, and each waits for such a task. That follows the earlier element and its turn too, since a waiting element that is cancelled ends early.

**Test.** `crates/cli/tests/cluster/slurm`: `only_so_many_elements_run_at_a_time…`.

**Cost.** One empty task for each element. A slow element holds up its lane, so fewer than n may run. It needs format 13, and is refused before.
