# Revoking did not name a holder that had not heard

**Found by** a model that tested the release and had not written it.

**How it showed.** By reading: a holder that is cut off from the stores goes on serving a revoked credential, and the command asked only the stores.

**Cause.** Holders cannot be asked what they know.

**Fix.** The command waits until a holder that has sent no heartbeat since the revocation counts as silent, and names those too.

**Test.** `crates/cli/tests/cluster/roles`: `revoking_names_a_holder_that_has_not_heard`.

**Cost.** Nine seconds for the command, if there are separate holders.
