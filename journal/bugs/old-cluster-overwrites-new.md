# A folder of an earlier cluster overwrote a new one

**How it showed.** `old-cluster-overwrites-new`: after "begin anew", one machine booted with its old folder. It won the elections, and the new cluster
silently became the old one.

**Cause.** A cluster had no identity but its credentials, which beginning anew keeps.

**Fix.** The ids of the bootstrap folders, which the map already had, now name its [history](../../crates/db/wire/src/history.rs). Every message
between stores carries that, and so does every log, in case the folder has lost its map. A store takes no map and no message of another history. If it
has no leader of its own and another history's leader calls it, it exits with its folder untouched. An imposed map forks the history too, so two
unsafe recoveries from one map do not mix either. The script itself no longer gets past its set-up, since a bootstrap now needs all stores; it was run
with store 3 bootstrapped on a spare folder first.

**Test.** `a_folder_of_an_earlier_bootstrap_stops_its_store_and_is_left_alone` and `two_unsafe_recoveries_from_one_map_are_two_histories` in
`histories.rs` in `crates/testing/replication`; `a_folder_from_before_the_cluster_was_begun_anew_is_refused` on real processes.

**Cost.** Format and protocol: about 13 bytes more in each message between stores, and a field in the map and in each log. An empty store that meets
the old folder first joins the old history, and must be emptied again.
