# A change of leader put off a dead store's excuse

**How it showed.** In the histories with five replicas, and then by `new-leader-delays-excuse`: a store died, a partition changed its leader some seconds later, and at 15 s two other stores restarted.
That partition served nothing until the dead store was back, though it should have been [excused](one-store-missing.md) after about 12 s.

**Cause.** Each leader counted the ten seconds from its own election.

**Fix.** Every replica thread notes since when the map has called a store silent. A leader that has never heard the store, and has waited an election's timeout for it, counts that time too.

**Test.** `a_change_of_leader_does_not_put_off_an_excuse` in `crates/testing/replication`.

**Cost.** None. A new leader still takes a second before it begins the excuse.
