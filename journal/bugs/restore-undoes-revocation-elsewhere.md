# A restore undid a revocation on stores with machines of their own

**How it showed.** `restore-undoes-revocation-elsewhere`: after a restore, a revoked credential overwrote a file.

**Cause.** [The list that outlasts a restore](restore-undoes-revocation.md) was only in the admin's folder. Stores elsewhere had revocations only in their map, which is in the backup.

**Fix.** Each store keeps the revocations that it hears of in `FOLDER.revocations`, beside its data folder, and refuses those credentials from its start. If its map lacks one, it revokes that again as soon as partition 0 has a leader, so a store that never heard learns it too.
What a revoked admin has revoked, in a map that the cluster disowns, is forgotten.

**Test.** `stores_without_the_admins_list_outlast_a_restore_too_and_tell_one_that_never_heard` in `revocations.rs`.

**Cost.** One more small file, and a sync for each revocation. A store that may not write beside its folder logs a warning.

**Limits.** If whole machines go back, or new ones get only the folders, no store can know. The admin's list is for that.
