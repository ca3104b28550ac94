# A test of backups failed now and then, and refused a release

**Found by** CI: `a_backup_keeps_the_earlier_one_if_an_unsafe_recovery_has_left_files_without_their_bytes` got exit code 0 from `fs get`.

**Cause.** The test was wrong. It wipes the store that owns a large file's volume, but the one copy may lie on another store. A reader goes there by the hint in the file's row, and gets the right bytes until that holder hears that the volume is gone.

**Proof.** We repeated the test's steps by a script, twelve times on a busy machine. In seven the copy was on another store, and all seven read the right bytes while the owner was down. One of them still did after the recovery, for under 113 ms. In the other five, every read failed.

**A second race.** The test also listed the lost files once, and deleted those. The wiped store reports its own lost volumes about 8 s after its start, once its last process counts as silent. Before that, `blocks` calls them sound. That failed twice in two runs once the refused backup returned at once.

**Fix.** A read must give exactly the file's bytes or "damaged or missing", and in the end the latter. A small file must fail at once, as before. Lost files are deleted until a backup is whole. The test now also demands that a backup into a new folder says that it is not whole.
