# A cleaning had half of a folder saved

**Found by** a model that read the code. Another reproduced it.

**How it showed.** A file of an output folder was deleted after the program had ended, while the worker was paused. The task was `done` without it. If the file was an output itself, the task was blamed.

**Cause.** Nothing checked that a folder was as the program had left it.

**Fix.** The keeper takes the disk's time when the program ends. If a listed folder, or that of a missing output, has changed since, the attempt gets a second opinion. The machine's clock would not do, since the scratch folder may be on a file server.

**Test.** `programs::broken::outputs_that_a_cleaning_takes_after_the_programs_end_are_made_again`. The same steps by hand showed the bug on the old code.

**Cost.** Two system calls for each program, and one for each output folder.

**What is left.** A deletion while the program runs, or within the clock's tick in which it ends, cannot be told from the program's own, as in a shell. A cleaning that goes on is still noticed.
