# A lost attempt wrote into its rerun's output

**Found by** a model that tested `e2210dd9`.

**How it showed.** A Slurm job's rerun was `COMPLETED` with 5 lines, and its output later had 10.

**Cause.** The runner did not truncate a file that looked empty, so the lost attempt's mount saw no truncation.

**Fix.** It always truncates a regular file. [The lease](../mount-reads-leases.md) covers `--open-mode=append`.

**Test.** `mount::tasks::a_slurm_job_empties_an_output_that_only_looks_empty`. It fails with the binary of `e2210dd9`.
