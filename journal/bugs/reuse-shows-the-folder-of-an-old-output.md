# `--reuse` showed a task the folder of its own old output

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A task counted the folder of its own old output as a sample.

**Cause.** Only the output's own name was hidden.

**Fix.** So are the directories that tasks made, and that hold nothing else.

**Test.** `programs::reuse::remnants::a_task_is_not_shown_the_folder_that_only_its_old_output_needed`.

**Cost.** None.
