# A step wiped the output of earlier steps

**Found by** a model that tested `e2210dd9`.

**How it showed.** Three runs of `srun tool -o /dev/stdout` left only the last one's rows.

**Cause.** A lone rank, or one with `--unbuffered`, got the job's file itself, and opening that again empties it.

**Fix.** Every rank writes to pipes, as under Slurm. That deleted the path on which `srun` became its rank. A model that tested this found that a lone rank then needed a `TMPDIR`, and lost the rarer signals of `--signal`; both are mended. The children of several ranks are also merged by lines after their step has ended, where a `cat` each had torn lines.

**Test.** `slurm::steps::a_lone_rank_writes_to_pipes` and `the_lines_of_the_ranks_children_stay_whole_after_the_step`. Both fail with the binary of `e2210dd9`.

**Cost.** A lone rank's output is copied once more, and its `srun` stays, with about 5 MB. On a busy machine, a job of 100 empty steps took 3.1 to 4.1 s in a debug build, against 2.2 to 2.7 s in the old release build. A step that prints 1 GiB to `/dev/null` took 1.6 s against 0.3 s.
