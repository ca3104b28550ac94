# Removing a done job made Snakemake delete its results

**Found by** a model that tested `e2210dd9`.

**How it showed.** An operator removed jobs as soon as they were done. Snakemake failed, and deleted the finished rule's outputs.

**Cause.** The plugin took a missing row for a failure.

**Fix.** Each task has an empty output in the cluster, which is saved in the commit that makes it done, and outlasts its job. The plugin looks for it when the row is missing. A mark that the launcher wrote was rejected: it would also be there if a leftover or a refused save had failed the task.

**Test.** `test_a_job_that_is_removed_once_it_is_done_keeps_its_outputs`, which stops Snakemake meanwhile, so the old plugin always finds the row missing.

**Cost.** One empty file for each task. A Snakemake that is killed leaves its folder in `/.snakemake-runs`.
