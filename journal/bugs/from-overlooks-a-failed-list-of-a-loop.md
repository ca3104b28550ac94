# `--from` overlooked a failure in the list of a loop

**Who found it.** A model that tested the command line in a lab's plain use, and had not written it.

**How it showed.** `for s in $(zcat samples.gz)` met a cut file. The job was done with 200 of 400 tasks.

**Cause.** Bash drops the status of a substitution among other words.

**Fix.** Subshells inherit an `ERR` trap, which empties a witness file. The command looks at that file when the output ends.

**Test.** `submitting::a_job_from_a_command_is_whole_only_if_the_command_succeeds`.

**Cost.** A substitution that may fail needs `|| true`.
