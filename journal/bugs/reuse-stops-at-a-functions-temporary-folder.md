# Reuse stopped at a function's temporary folder

**Who found it.** A model that tested `--reuse`.

**How it showed.** Under `reuse=True`, a function failed on the temporary folder that it had made in a failed job.

**Cause.** A function writes into the folder that it finds, and only a program's output folder was replaced whole.

**Fix.** From format 15, the commit first deletes an earlier job's temporary folder at a path that the function declares temporary. It does not if the function has looked into the old folder, since it may then have skipped work. [The earlier job's readers fail](deletion-hides-a-replacement.md).

**Test.** `test_a_function_replaces_the_temporary_folder_of_a_failed_job`.
