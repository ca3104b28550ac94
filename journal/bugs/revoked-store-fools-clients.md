# A revoked store's file could pose as a store for ever

**Found by** a model that read the manual.

**How it showed.** The manual admitted it, and its only remedy was a new cluster.

**Cause.** Revocations are in the map, and a client gets its map from whoever it takes for a store.

**Fix.** An access file names the stores' credentials that had been revoked when it was issued. Its holder refuses those in every handshake, before it has sent a request.

**Options.** To rewrite the files in the cluster's folder would change their owners and modes, and miss all copies. To learn from maps would help no new process, and an imposed map could make a client refuse the true stores.

**Test.** `roles::revoking::a_file_that_is_issued_later_takes_no_revoked_store_for_its_cluster`.

**Limit.** An older file cannot know, and nor can asyncpg, node-postgres, Prometheus or a browser. That stays [a lead](../open-leads.md).
