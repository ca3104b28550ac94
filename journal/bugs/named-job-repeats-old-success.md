# A named job repeated its old success for a new input

**Who found it.** A model that read the manual for caveats that hide a bug.

**How it showed.** `exec --name nightly` exited with 0 after its input had been replaced. It [said that nothing ran](named-rerun-passes-for-fresh.md), but a script reads only the code.

**Cause.** The same file under the same name resumes, and a job that is done needs nothing.

**Fix.** The command looks at the declared inputs of the job's programs, and fails if a file among them was written after the job's end.
No whole fix exists. With those unchanged, the command cannot be told from one that is repeated after a lost connection, which must get the job's outcome. A missing input or output says nothing either, since the job may have deleted it.

**Test.** `submitting::a_command_that_ran_nothing_says_so` and `submitting::an_ended_job_with_an_input_folder_or_a_url_is_no_success`.

**Cost.** Such a command looks up each input. The reads of `sim` tasks and of lines that need sections are not looked at.
