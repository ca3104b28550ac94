# A revoked admin cut a store off for good

**How it showed.** It had no script. A store started on an empty machine, out of the others' reach, and so let a revoked admin in. That one imposed a map which revoked the stores' own credential.
The store then refused its peers, so it never heard better and did not exit. It went on letting the admin in, also with a new folder, since it had kept the revocation [beside that](restore-undoes-revocation-elsewhere.md).

**Cause.** [Such a map ends](revoked-admin-destroys-cluster.md) when the store is shown the cluster's, which takes a connection to another store.

**Fix.** A store takes no imposed map that revokes a store's credential, unless it knew of that revocation already. An unsafe recovery revokes nothing. [An ordinary revocation could still do the same](revoked-admin-keeps-a-store.md).

**Test.** `no_imposed_map_revokes_a_store` in `roles/revoking.rs`.

**Cost.** `node abandon` fails if a survivor has yet to hear that a store's credential was revoked. It hears that as soon as it reaches one that knows.
