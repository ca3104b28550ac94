# Two folders passed for the cluster's

This covers `restore-readmits-with-authority-apart` and `new-files-trust-a-revoked-store-if-authority-apart`.

**Found by** a model that tested the operator's tools. It is what [an earlier fix](authority-in-a-safe-loses-revocations.md) had left.

**How it showed.** `authority.toml` lay in a safe folder. One admin revoked in one folder, a second restored with the other, and the revoked submitter wrote files again.
A file that was issued in the safe folder did not name a revoked store. And `revoke NAME` worked in neither folder.

**Cause.** The authority marked the cluster's folder, and any `--dir` was believed. So there were two lists.

**Fix.** One function says where the list belongs: in the folder that has issued the first credentials and still has one of them, or in a named one that has the list already. `revoke` writes it nowhere else, and `restore` refuses without it. Away from the list, `issue` asks the cluster. Names need no authority, and one that both folders have used is refused by `revoke`.

**A wrong first fix.** It went by `store.toml`. A second tester showed that this disowned a folder whose `store.toml` had gone to the stores, and believed a store's folder. It also let an old copy of the list hide the real one from `issue`. The second form disowned a folder from which `authority.issued` had gone too, so one with all four first credentials counts as well. A restore still [believes a copy](open/restore-believes-an-old-list.md) that is named to it.

**Test.** `revocations::the_authoritys_safe_place_does_not_pass_for_the_clusters_folder`. It replaces a test that demanded the second list.

**Cost.** To issue in the safe folder while the cluster is down takes the cluster's folder as that of the access file, or a copy of its list.
