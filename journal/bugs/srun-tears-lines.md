# The ranks of srun shared their streams

**Found by** a model that tested the release and had not written it.

**How it showed.** Of 400,000 rows of four ranks, hundreds were cut and spliced. Only the first rank got standard input, so 25 of 100 items were done. Both jobs were COMPLETED.

**Cause.** The ranks inherited one descriptor for output, and all but one `/dev/null` for input.

**Fix.** Each rank has pipes. `srun` passes on whole lines, and keeps the input in `TMPDIR` for the slower ranks. A failure to pass on either fails the step.

**Test.** `crates/cli/tests/cluster/slurm`: `the_ranks_lines_stay_whole…` and `every_rank_gets_all_of_the_input…`.
