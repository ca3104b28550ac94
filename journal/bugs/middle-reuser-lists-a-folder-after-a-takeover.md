# The middle of three runs merged an emptied folder

**Found by** a model that read the code. Another reproduced it.

**How it showed.** Yesterday's run was done, and today's waited before its merge. A third, with `--reuse` too, deleted a part as temporary. The merge was `done` without that part.

**Cause.** `takeovers` knew only the first job that had the output. A job between could not be told from an unrelated one, so its listings were let pass.

**Fix.** The row also has up to 32 paths, at or below which the outputs lay. A job between the two that reuses fails on listings, missing names and later outputs there, and nowhere else.
A list of jobs in every file would be exact, but would grow with each run. The last job alone would leave the same bug to four runs.

**Test.** `test_the_middle_of_three_runs_reads_no_folder_that_the_last_has_emptied`. Its four cases fail on the old code.

**Cost.** `sys.takeovers` has a new column. Beyond 32 outputs the paths widen to folders, in which [an unrelated job can fail](open/takeover-fails-an-unrelated-job.md).
