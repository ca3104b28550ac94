# Clients went over to the cluster from before a new bootstrap

**How it showed.** An attack on [the fix for the stores](old-cluster-overwrites-new.md): enough old machines booted to serve by themselves. New
clients took their map, and 25 of 25 acknowledged writes were not in the new cluster.

**Cause.** Clients compared only the versions of maps.

**Fix.** A status names its store's history. A client takes no map of another history, and asks each new connection for its status before it sends
anything else. A new client that meets two histories takes the one that serves, and fails with both addresses if both do. `status` names the stores of
the other history.

**Test.** `a_running_client_does_not_go_over_to_another_history` in `histories.rs`.

**Cost.** One more round trip for each new connection. Workers, mounts and clients must be restarted after a cluster is begun anew.
