# With the authority in a safe place, a restore undid revocations

**Found by** a model that tested [the fix of a second admin's restore](second-admins-restore-undoes-a-revocation.md).

**How it showed.** `authority.toml` had been moved to a safe folder. `credentials revoke --dir SAFE` listed the credential only there, and a restore from the cluster's folder let it in again.

**Cause.** Both folders count as the cluster's.

**Fix.** `revoke` also writes the list beside its access file, if that folder is the cluster's. From reading: an admin who revokes in the safe folder with a copy of the access file must still name that folder to `restore`, as the manual now says.

**Test.** `revocations::a_revocation_from_the_authoritys_safe_place_is_listed_in_the_clusters_folder_too`.
