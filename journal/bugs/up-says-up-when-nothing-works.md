# `up` said that a cluster was up when nothing worked

**How it showed.** `up-says-up-when-nothing-works`: `up` exited with 0 when every store had refused its folder. And after `rm -rf`
without `down` it took the old cluster's worker for its own, so that every job hung.

**Cause.** For a cluster that had run before, it only launched the processes. And a node is known by its arguments, which name the
folder and not the cluster.

**Fix.** It waits until most stores listen, and otherwise fails with the last words of one that has stopped. It makes no new
cluster in a folder while nodes of an earlier one run, and says how to end them. It does not wait for a cluster that has run
before to serve, since that may take an operator, whose commands need the stores. A store that stops after it has begun to listen
is therefore for `status` to report.

**Test.** `local_files::up_fails_if_the_stores_refuse_to_start` and
`local_files::up_does_not_take_a_deleted_clusters_worker_for_its_own`.

**Cost.** `up` of a stopped cluster takes as long as its stores need to open their ports.
