# A revoked admin cut a store off for good, by an ordinary revocation

**How it showed.** By reading [the fix for imposed maps](revoked-admin-cuts-a-store-off.md), and then by the test and the script below. A store had missed an admin's revocation, and was out of the others' reach.
The admin abandoned the others on it, so that it led partition 0 alone, and then revoked their credential by an ordinary call. It refused its peers from then on, never heard better, and served her. It kept that revocation beside its folder, too.

**Cause.** That fix looked only at what the imposed map itself revokes.

**Fix.** The stores usually share one credential. A store stops when its map revokes its own, says what to do, and does not start with that folder and credential. If that map goes on from an imposed one, it keeps no revocations beside its folder, so an empty folder brings it back.

**Test.** `a_store_on_which_a_revoked_admin_revokes_the_stores_stops_and_returns_with_a_new_folder` in `roles/revoking.rs`.

**Cost.** A store whose credential is revoked no longer answers `status`. Its peers refused it before, too.

**Open**, as the known issue `revoked-admin-keeps-a-store`. If the store has another credential than its peers, as while that is being replaced, she revokes only theirs, and it runs on. The cluster's own data is not harmed.
No rule can close that. The store holds the same bytes, and hears the same messages, as when a true admin has abandoned two stolen stores and revoked their credential, and the thief shows it a forged map that revokes that admin. Then it must not listen.

**Later.** That argument assumed that a call can start an unsafe recovery. [None can any more](../repair.md), which closed the known issue. The test is `a_revoked_admin_cannot_make_a_store_a_cluster_of_its_own` in `roles/revoking.rs`.
