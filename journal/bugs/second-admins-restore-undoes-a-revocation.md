# Second admins restore undoes a revocation

**Found by** a model that tested `97928c34`.

**How it showed.** A credential is revoked after a backup, and the stores' machines are then lost. A second admin restores with his own access file. The revoked credential reads all files again; `restore` and his `status` exit with 0 and say nothing. The cluster folder's list `revoked` is intact, but `restore` cannot be given it. With `REVOKER=1` he is the one who revokes: the line goes silently to his own folder, and the first admin's restore undoes it.

**Cause,** as read at that commit. `crates/cli/src/commands/restore.rs:43` reads the list beside whatever access file is used, and `commands/credentials.rs:55` writes it there. Unless that folder is the cluster's, warn at `revoke`, and have `restore` into a cluster of the backup's credentials ask for `--dir`.

**Fix.** The list that counts is the one in the cluster's folder: the folder with the authority's files, or the one that `--dir` names.
`restore` refuses without it, unless the backup's manifest shows that the new cluster has other credentials. `credentials revoke` from elsewhere still revokes, since that may be urgent, but exits with 1 and says what is left to do.

**Cost.** Only manifests of format 15 name their authority, so an earlier backup needs the folder even for a cluster with new credentials. A script that revokes from another folder needs `--dir`.

**Test.** `revocations::an_admin_outside_the_clusters_folder_undoes_no_revocation`.
