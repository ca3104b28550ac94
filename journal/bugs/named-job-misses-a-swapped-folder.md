# A named job missed a swapped input folder

**Who found it.** A model that tested the fixes of named jobs, and had not written them.

**How it showed.** After `fs mv` had put another folder in an input's place, repeating the done job's name exited with 0 on the old results.

**Cause.** The check looked only at files' times, which the move of their directory leaves alone.

**Fix.** It also looks at when each directory was moved: the input, those in it, and those above it.

**Test.** `submitting::an_ended_job_is_no_success_once_a_folder_above_its_input_is_swapped`.

**Cost.** Such a command looks up the directories above the inputs too.
