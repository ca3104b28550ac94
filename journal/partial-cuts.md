# Streams go round a partial cut

**Problem.** Cut A from B, and let both reach C. Each keeps its majority and its leaderships, so `status` shows
leaders everywhere and every single-partition write succeeds. But no parcel passes between A's partitions and B's,
so mail, loans of names and whole jobs wait for as long as the cut lasts.

**Options.** This choice rests on reasoning, and on [scripted tests](../crates/testing/replication/tests/scenarios/streams.rs).

1. *Hand the leadership over.* Both ends see the same silence, so they need a rule for who yields, and the map hands
   it back five seconds later. With three stores it ends with all leaders on two, or on one.
2. *Relay all traffic between the two stores.* Raft's entries would then cross C's link twice, to a follower that the
   majority does not need.
3. *Relay only the streams.* Parcels may be lost, repeated or late anyway, so a detour needs no new promise.

**Choice.** 3. After a silence the sender tries the receiver's next replica, as it always did. If that names the silent
store as the leader, it has just shown that it hears both, and becomes the detour. After three silences any store is
tried. Receipts return the way that their parcels came, so one-way cuts need nothing more.

**Queries** were left out, and four of six failed across such a cut, with "it has no leader". They now take a detour too, but of another kind:
a query's connections are few and short, so a third store simply passes their frames on. The direct way gets a head start of 200 ms, and
nothing is remembered. Moving the query to a store that reaches all leaders would have needed the client's help, which psql cannot give.

**Limits.** One store in between, no more. A store that is cut off from the map's leader is still taken for silent, and its
partitions' moves wait. A client or worker must itself reach the leaders that it uses.
