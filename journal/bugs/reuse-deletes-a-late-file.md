# `--reuse` deleted a file that arrived just before the commit

**Found** by reading. A worker lists an old output folder, to see that it holds no file of a user. The commit then deletes the whole tree.
A file that arrived between the listing and the commit was deleted. So was one in a folder that an earlier job made in that gap.

**The rule.** A commit replaces a folder only under a [watch](../removing-directories.md) that began before the listing and still lasts.
A watched directory's `VersionId` holds the watch's number, so `ExpectVersion` is the check, and no new step was needed.
If the watch has ended, the task runs again, and then fails with the file's name.

Two more faults lay on the way. A watch erased a folder's seal, so an `rmdir` that lost a race made the folder "no program's output".
And the second listing did not look for outputs of the same job, which another task could have put there during the work.

The tests are in the kernel's `stale_folders`.
