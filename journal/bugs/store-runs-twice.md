# A frozen store woke beside its replacement, and both sides acknowledged

**How it showed.** `store-runs-twice`: store 2 froze and was started elsewhere. The old process woke during a cut, and each side had a majority with
one of the two.

**Cause.** Incarnations are random, so nobody could tell the earlier from the later. The old process had never been recovering.

**Fix.** The [lives](../../crates/db/replica/src/lives.rs) of a replica are numbered. Each replica keeps the latest that it knows of every member with
its log, and sends that list with Raft's messages and those of recovery. Either way to recover tells enough others that every majority has one of
them. An earlier life is not heeded, and is told; it then recovers as if it had just started.

**Test.** `a_store_that_wakes_after_its_replacement_makes_no_majority` in `histories.rs` in `crates/testing/replication`, with three and five
replicas; the simulator's `--twins`, which catches the planted `HeedReplacedLives`. `a_forgotten_vote_is_not_given_to_another` expected the late vote
of a replaced life to count. It now demands that neither candidate gets a vote.

**Cost.** Format and protocol: about 12 bytes for each replica in each of Raft's messages and in each write of a log. One more write at a start, and
one more round trip for an old or empty disk. While both processes are reachable they keep replacing each other, so that store counts as down.
