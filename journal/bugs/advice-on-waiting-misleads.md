# `status` advised an empty folder for an only replica, and a store waited without a word

**How it showed.** With `--replicas 1` and a store down, `status` said that starting it with an empty folder loses nothing. And in the histories, a wiped store printed nothing for its whole timeout,
since its access file listed a store that had yet to join.

**Cause.** The advice that came with [excuses](one-store-missing.md) took replicas for granted. A store explained its waits only once it had found the map.

**Fix.** For an only replica, `status` says that it goes with its disk. A store that is looking for the map says why it does not believe the stores that answer.

**Test.** `an_empty_folder_is_not_advised_for_an_only_replica` and `a_store_says_that_it_waits_for_a_listed_one_that_the_cluster_has_never_heard_of`, in `absences.rs` of the cluster tests.

**Cost.** None.
