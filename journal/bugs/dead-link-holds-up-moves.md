# One dead link between two stores held up moves for ever

**How it showed.** By reading, and then in stories. A learner that was cut off from its partition's leader, and from nobody else, never caught up, and its move never ended.
A store that was cut off from the map's leader alone was taken for silent, and then for dead, and got no replica.

**Cause.** Only the leader feeds a learner, and only the map's leader called the roll.

**Fix.** A leader that has not heard its learner for 10 s transfers its leadership to the next voter, and no leadership is handed back while there is a learner.
A store that misses two roll calls says so to the map's replicas. A follower then calls it, and passes its answer on. So it still takes an answer to count as [up](unreachable-store-blocks-repair.md).

**Test.** `dead_links.rs` in `crates/testing/replication`.

**Cost.** Protocol: two kinds of message between stores. A partition's leadership returns to its preferred store only after a copy has ended. A store behind such a link no longer has its replicas rebuilt elsewhere. `status` names the link if the two share a partition.
