# Going back to the old release undid a revocation

**Found by** a model that tested the operator's tools and had not written it.

**How it showed.** After a return to 0.1 with `FOLDER.revocations` kept, a revoked credential overwrote a file.

**Cause.** The file was in format 12, which 0.1 skips with a warning.

**Fix.** It is written in format 11, and rewritten so at a start. So is the mark of a removal.

**Test.** `revocations::a_store_keeps_its_list_readable_for_every_release_and_starts_with_no_guard_damaged`.
