# A program that began late read a closed directory

**Found by** a model that tested `e2210dd9`.

**How it showed.** A stranger's program was leased, its worker stalled, and its input folder became a team's. The program got the team's new bytes.

**Cause.** The worker listed input folders with its own rights, some time after the start was checked.

**Fix.** From format 15 a program's lease has its job's rights, and the worker looks at the folder with those, before and after the listing.

**Test.** `roles::directories::a_program_that_begins_late_gets_nothing_of_a_folder_that_has_been_closed`. It fails on a build from before the fix.
