# `--array 008-010` dropped its zeros

**How it showed.** `exec --array 008-010 -- sh -c 'cat /data/part-{}*'` ran for 8, 9 and 10, and so on other files than were meant, without an error.

**Cause.** The two ends were read as numbers, and their form was forgotten.

**Fix.** As in a shell's `{008..010}`, a zero in front of either end pads all the numbers, in `{}` and in the ids.

**Test.** `cli`: `an_array_keeps_the_zeros_in_front_of_its_numbers`.

**Cost.** Such a command no longer resumes a job that an older version began, whose tasks are other ones.
