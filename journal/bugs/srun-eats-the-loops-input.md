# An `srun` of several ranks takes the input of a `while read` loop

**Found by** a model that tested the fixes of Slurm's commands, and had not written them.

**How it showed.** `while read x; do srun …; done < list` ran for only the first line. In 0.2 it ran for all.

**No bug.** Slurm does the same. In its `src/api/step_io.c`, `_file_readable` has `srun` read standard input whenever it has a free buffer, whether or not a task wants any.
The ranks of 0.2 shared one input, and so each got only a part of it. The changelog has the step, which is `</dev/null`.

**Test.** `slurm::steps::ranks_take_a_loops_input_as_under_slurm_unless_they_are_given_another`.
