# `--reuse` deleted a file that arrived just before the commit

**Found** by reading. A worker lists an old output folder, to see that it holds no file of a user. The commit then deletes the whole tree.
A file that arrived between the listing and the commit was deleted. So was one in a folder that an earlier job made in that gap.

**The rule.** A commit replaces a folder only under a [watch](../removing-directories.md) that began before the listing and still lasts.
A watched directory's `VersionId` holds the watch's number, so `ExpectVersion` is the check, and no new step was needed.
If the watch has ended, the task runs again, and then fails with the file's name.

Two more faults lay on the way. A watch erased a folder's seal, so an `rmdir` that lost a race made the folder "no program's output".
And the second listing did not look for outputs of the same job, which another task could have put there during the work.

The tests are in the kernel's `stale_folders`.

## Two equal jobs that raced

`a_resumed_job_has_the_outputs_of_a_fresh_one` failed once in about 40 runs, and in 17 of 48 with `SEED=5724330377257070965`: the earlier of two equal jobs failed, since "a later job has made it differently".
Both had remade one harmed output, and the later job replaced the earlier one's copy. All seals downstream then differed between them.
So the rule now covers files too, and the watch begins before the program runs: a program replaces only the versions that it saw at its start. Otherwise it looks again, and reuses what its rival made.
