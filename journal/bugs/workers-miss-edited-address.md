# Running workers never learned an edited address

**How it showed.** `workers-miss-edited-address`: workers that ran on through the edit of a store's address never used the new one, and a short job
did not end. The script had come to pass before this fix, since workers and queries can go by way of another store.

**Cause.** The edit changed only each store's own copy of the map. The version stayed, and so did the map partition's table.

**Fix.** An initial store gives its own address when it answers the roll call, and the map's leader logs a change as a new version. The other
partitions begin without addresses, so that replicas which begin before and after an edit have equal tables.

**Test.** `an_edited_address_makes_a_new_version_of_the_map_and_no_replica_differ` in `presence.rs` of `crates/testing/replication`.

**Cost.** Format and protocol: a field in `TendMap`, and the address in each answer to the roll call.
