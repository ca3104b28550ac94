# `--reuse` hid an input from a task, and replaced it

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** Another program's output was hidden from a task, and replaced.

**Cause.** Any sealed file at an output's path passed for the task's own.

**Fix.** An output records a hash of its task's id and input folders.

**Test.** `programs::reuse::remnants::another_tasks_output_is_not_taken_for_the_tasks_own`.

**Cost.** An output from before format 13 that lies in its task's input folder can be reused, but must be removed before the task can run again.
