# A mount showed the bytes that a restore had undone

**How it showed.** By reading, and then by a test: a mount ran through a restore from a backup. A new file was read as the one
that had been undone.

**Cause.** Its cache named blocks by their inode, and a restored cluster gives out inodes again, as [the workers had
found](../restores.md).

**Fix.** A version is known by its inode together with its extent and checksum, or the time at which its upload was linked. A file
that is open all through the restore has [a fix of its own](mount-saves-undone-bytes-after-restore.md).

**Test.** `mount::sharing::a_mount_that_runs_through_a_restore_shows_no_undone_bytes`.

**Cost.** None.
