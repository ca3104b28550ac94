# An interrupted revocation was not listed

**Found by** a model that read the code.

**How it showed.** With the cluster's folder locked, `credentials revoke` waited after the revocation had taken effect. Killed there, it left no line in `revoked`, so a restore would let the credential in again.

**Cause.** The command called the cluster first, and wrote the list afterwards.

**Fix.** It writes the list first, unless the cluster will refuse the call. If the call never arrives, `status` and `credentials list` say to revoke again.

**Test.** `revocations::a_revocation_is_listed_before_it_takes_effect`.
