# A file that was open through a restore saved undone bytes over a new file

**How it showed.** Against the runbook, a mount ran through a restore, with a file open. A new file was then saved at that path. The next append through the old descriptor replaced it with the undone bytes, and succeeded.

**Cause.** A save names the version that it replaces by its inode alone, and a restored cluster gives out inodes again.

**Fix.** If the file was found or last saved over 300 ms ago, an append or a change in place first looks it up, and compares [the whole identity of the version](mount-shows-undone-bytes-after-restore.md).
Other bytes then count as another machine's save: an append goes after them, and a change in place gets `ESTALE`. A second was tried first, but a script restored a single store in 0.8 s. The step that saves could compare that itself, but only in a new format.

**Test.** `mount::sharing::a_file_that_is_open_through_a_restore_puts_no_undone_bytes_over_a_new_one`.

**Cost.** One lookup for such a save. The runbook still stops every mount: a save, like any client's call, may be on its way all through a restore.
