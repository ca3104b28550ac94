# A file that was open through a restore saved undone bytes over a new file

**How it showed.** Against the runbook, a mount ran through a restore, with a file open. A new file was then saved at that path. The next append through the old descriptor replaced it with the undone bytes, and succeeded.
So did a save that was on its way all through the restore.

**Cause.** A save named the version that it replaces by its inode alone, and a restored cluster gives out inodes again.

**Fix.** It names [the whole identity of the version](mount-shows-undone-bytes-after-restore.md), which the transaction that saves compares (`FileOp::ExpectVersion`).
Other bytes then count as another machine's save: an append goes after them, and a change in place gets `ESTALE`.

**Tried first.** A lookup before each save of a file that was last seen over 300 ms ago. That rested on how long a restore takes, and missed a save that was already past the lookup.
The epoch cannot tell either: it counts snapshots, and a store cannot tell a restore from a restart.

**Test.** `mount::sharing::a_file_that_is_open_through_a_restore_puts_no_undone_bytes_over_a_new_one`.

**Cost.** A new kind of step, in format 11, and some 15 bytes in each save. The runbook still stops every mount and client for a restore.
