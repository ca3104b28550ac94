# A restore undid a revocation

**How it showed.** `restore-undoes-revocation`: after a backup was restored, a thief's revoked credential worked again, and nothing warned.

**Cause.** Revocations were kept only in the map, which is in the backup.

**Fix.** `revoke` also writes them to the list `revoked` in the cluster's folder. A store that has this list beside its file refuses what it names, so
a local cluster needs no step at all. `status` and `credentials list` name those that the map lacks, and the runbook says to copy the list to other
machines before a restore, and to revoke again.

**Test.** `a_restore_does_not_undo_a_revocation` in `revocations.rs`.

**Cost.** One more file in the cluster's folder.

**Later.** Stores on other machines had no such list, and now [keep their own](restore-undoes-revocation-elsewhere.md).
