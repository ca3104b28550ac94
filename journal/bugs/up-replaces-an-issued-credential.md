# `up --add-holders` replaced an issued credential

**Found by** a model that tested `e2210dd9`.

**How it showed.** A credential that was issued as `holder-1` lost its file and its line in the list, and so escaped `credentials revoke`.

**Cause.** `up` did not ask whether the name had been used.

**Fix.** The new holder's credential is then `holder-1.local`, a name that cannot be issued. To refuse would have barred that cluster from ever adding a holder.

**Test.** `roles::revoking::a_new_local_holder_leaves_an_issued_credential_of_its_name_alone`. It fails on a build from before the fix.
