# A revocation went to another cluster

**How it showed.** `revoke-goes-to-another-cluster`: with `--dir` naming one cluster and `TABLESTACK_CLUSTER` another, `revoke` said "Revoked", and
the credential still worked.

**Cause.** The name was looked up in one cluster's authority, and revoked in the other.

**Fix.** `issue`, `list` and `revoke` refuse an access file of another cluster than the folder's.

**Test.** `credentials_of_one_cluster_are_not_revoked_in_another` in `revocations.rs`.

**Cost.** None.
