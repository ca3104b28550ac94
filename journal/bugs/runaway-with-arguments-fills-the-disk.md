# A runaway with large arguments was never failed

**Found by** a model that tested `da5e6f05`.

**How it showed.** A function spawned without end, with an argument of 5,000 bytes or more for each child. The store filled in 8 to 13 s, and no other job ran.

**Cause.** Such an argument is one of the job's constants, and [the rule for runaways](runaway-on-a-small-disk-stops-all-jobs.md) counted only the tasks' rows.

**Fix.** The constants that tasks add count too. One that lies outside its row counts once, since no checkpoint copies it. A large one does not count if there are separate holders, which take it instead of the stores.

**Test.** `the_arguments_of_spawned_tasks_count_towards_a_runaway`. Its first form passed without the fix too, since its contents overlapped. It now has a control with an ample disk, but has not run without the fix again. The tester's script passed with 5,000 and 70,000 bytes.

**Cost.** A sound job is failed too if the arguments of its unfinished, spawned tasks take over half of the disk that it had. A runaway with large arguments can still fill separate holders.

**A bug of the fix.** A model that tested it had a sound grid search failed, whose twelve shared arguments had 40 MB each. One partition's bytes are multiplied by the job's partitions, which is right only for many small things. An argument now counts for at most 128 KiB, so a runaway with much larger ones can still fill the disk.
**That limit has no test.** The scenario's world has only arguments that fit into an entry's blob, and our try with larger ones failed its job on any disk. The tester's grid search failed before the change, and passed after it.
