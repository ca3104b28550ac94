# Second admins restore undoes a revocation

**Found by** a model that tested `97928c34`.

**How it showed.** A credential is revoked after a backup, and the stores' machines are then lost. A second admin restores with his own access file. The revoked credential reads all files again; `restore` and his `status` exit with 0 and say nothing. The cluster folder's list `revoked` is intact, but `restore` cannot be given it. With `REVOKER=1` he is the one who revokes: the line goes silently to his own folder, and the first admin's restore undoes it.

**Cause,** as read at that commit. `crates/cli/src/commands/restore.rs:43` reads the list beside whatever access file is used, and `commands/credentials.rs:55` writes it there. Unless that folder is the cluster's, warn at `revoke`, and have `restore` into a cluster of the backup's credentials ask for `--dir`.

**Not fixed.** No code was tried. Once the stores are lost, only the revoker's folder knows. `restore` could refuse unless it is given the cluster's folder, but it cannot tell whether the new cluster has the old credentials, so that would refuse plain use too. The manifest would have to name the credentials' authority. [The script](../../../checks/known/runbook/second-admins-restore-undoes-a-revocation.py) shows it.
