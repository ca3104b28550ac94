# A store that had been replaced deleted the last good copy

**How it showed.** `rebuild-deletes-last-good-copy`: a follower lagged, a sector went bad on the leader, and the third store crashed with its disk intact. Its replica was rebuilt without the damaged block. When it came back it deleted its files, and the file was lost for good.

**Cause.** A store deleted a replica's blob log as soon as the map no longer named it. And a replica asked only the present voters for what it lacked, and forgot the extent once they had denied it.

**Fix.** A replica knows each extent that it lacks, and asks every store of the cluster. It is behind in `status` until it has the extent, or all have denied it. What all have denied is still asked for, and `status` names its file. A dropped replica's log and checkpoint go at once, but its blob log stays until the voters say that they want nothing. A learner does not finish its copy while a voter that is up has not answered for an extent, so that a drained store can be switched off.

The list is not saved. Every start reads all extents again, and counts as behind until then, which finds all that a saved list would have and more.

**Test.** `lost_bytes::a_store_that_was_replaced_keeps_the_last_good_copy_until_the_others_have_it` and `lost_bytes::status_names_a_file_that_is_lost_until_it_is_deleted_and_a_drain_still_ends`. No test holds the rule for learners.

**Cost.** A moved replica's disk comes back about a second later, and not while its partition has no leader or a voter is still verifying. A store's status has a new field. If a file is damaged on all replicas while any store is down, `status` exits with 1 until that store is back or removed.
