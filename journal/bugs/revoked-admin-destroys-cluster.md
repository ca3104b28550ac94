# A revoked admin removed the other stores through an empty one

**How it showed.** `revoked-admin-destroys-cluster.py`: in its first moments a store with a new disk took a map from a revoked admin, and passed it
on. The other two stores were removed for good.

**Cause.** An empty folder knows no revocations, and any newer map was believed.

**Fix.** A store asks its peers what is revoked before it opens any port. If it reaches none it opens all the same, so that a sole survivor answers
`status` and can be recovered. Therefore the store that takes an imposed map also writes into it who imposed it. Stores and clients refuse a map with
an imposition that is new to them and is by a credential that they know as revoked, and the store that has it exits when it is shown theirs.

**Test.** `an_empty_store_never_lets_in_what_its_peers_know_as_revoked` on real processes;
`a_map_that_a_revoked_admin_imposes_on_an_empty_store_goes_no_further` in `histories.rs` in `crates/testing/replication`.

**Cost.** A start takes one handshake longer, and up to two election timeouts longer if no store that answers has a leader and another is silent.
Format: the map lists its impositions.
