# A nightly command with a fixed name printed yesterday's report

**How it showed.** `exec --name nightly …` exited with 0 and printed a report, though its input had been replaced and its output deleted.

**Cause.** The same file under the same name resumes a job, and a job that has ended needs nothing. No message said that.

**Fix.** `run`, `submit` and `exec` say that nothing ran, when the job ended, and how to run it anew. `--json` has `already_ended`, and Python's `submit_file` warns.
A job with no tasks gets the same words. The exit code stays that of the job: a script that repeats `run` after a lost connection must get the job's outcome.

**Test.** `submitting::a_command_that_ran_nothing_says_so`.
