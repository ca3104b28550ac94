# A program was blamed when its worker's scratch folder went

**How it showed.** The recorded check broke promise J14 (seed 32001, `aimed`). `vanished-scratch-fails-running-program` then showed it alone: the scratch folder goes while a program runs, and the task
fails with "exited with code 0, but left no output".

**Cause.** The scratch folder was looked at only before a program began.

**Fix.** If a program fails or an output is missing, and the task's folder is no longer at its path, the task gets a second opinion. The worker is not blamed outright, since a program can remove its own folder.

**Test.** `cli`: `a_program_whose_scratch_folder_goes_while_it_runs_is_not_blamed`.

**Cost.** A wrong task that removes its own folder runs on several nodes before it fails.
