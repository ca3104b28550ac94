# Rejoining: every start is suspect

> Since then, a store that stays away is [excused](bugs/one-store-missing.md), and the others recover without it.

**Problem.** Raft assumes that a disk keeps what was synced. Ours may come back empty, or as an old copy,
and the store cannot tell. Let a write be on A and B only, roll B back and cut A off: plain Raft elects C
with B's vote, and the write is gone. `raft` adds a trap of its own. A heartbeat commits by index with no
check of terms, so an old disk with an overwritten tail silently applies stale entries
(`spikes/raft-rs-old-disk`).

**Options.** This choice rests on reasoning, and on the *stories* in [`crates/db/replica/tests`](../crates/testing/replication/tests/scenarios), which are scripted tests of a few replicas.

1. *Detect the old disk*, by a counter or a clean-shutdown mark. Whatever is on the disk is copied with it.
2. *Catch up from a leader before voting.* Safe, but after a power cut nobody may vote, so there is no leader.
3. *Ask a majority how far they got.* In the case above B and C are that majority.
4. *Either of two proofs:* an entry that the others committed after this start, or answers from **all** the others.

**Choice.** 4. The first proof works while a minority is down, and the second after a power cut. The price:
with two of three down and only one back, the partition waits for the other.

The fault harness met that price: of {A, B, C}, B restarted, and C was killed for good 0.2 s later. No rule that reads only disks and
messages can go on there. Had C led, committed a write with B alone and been cut off, and had B come back as a copy from just
before that write, A and B would hold the same bytes and hear the same messages, and must not go on. Two ways round it were
weighed, by reasoning alone, and left:

- *Clocks.* If A led, and heard B's old life less than an election ago, nobody else can have led. That makes safety rest on
  the rates of clocks, and does nothing for the partitions that B or C led.
- *A witness off the disk*, such as the number of the last write in shared memory. It tells a crashed process from a restored folder,
  but not after a reboot, and it is fooled by a store that has run on another machine meanwhile.

Raft has no member that takes entries and does not count. Making a suspect a learner shrinks the quorum:
with two suspects of three, the leader would commit alone. So the leader keeps acknowledgements back, and
credits a suspect with no more than is committed already.

**What the first design lacked.** A *life* is one run of a replica, from a start to its next stop.

- *One round of answers is not enough for five replicas.* B acknowledges an entry and is rolled back. C
  answers B, and only then receives the entry, which commits on A, the old B and C. A is rolled back too, and
  answers last. Only a minority was harmed, yet no answer has the entry. Dropping an earlier life's
  acknowledgements does not help, since A never heard of the new B. Now an inquiry ends only when the same
  lives answer two rounds in a row.
- *Lives have no order*, being random, so a leader cannot tell which of two is the earlier. It starts a
  follower's progress again at any change. A late acknowledgement of a dead life may then count, which is
  safe: the leader had sent that entry before it answered the new life, so its answer covers it.
- *The best log can be lost.* After a power cut all wait for the longest log, committed or not. If that one
  disk is then wiped, they would wait for ever. So a replica that is behind and has no leader asks again.
- *Answers prove nothing if a majority have lost their logs.* The first design assumed that away, and a bug of
  our own then set every log aside at once: the partition went on from its checkpoints, and nobody was told. An old
  disk cannot be seen, but a missing or damaged log can. Such a replica is *incomplete*, its new log says so until
  it has caught up, and an inquiry that counts a majority of those clears nobody. Forcing lifts that until the partition
  has next settled. Comparing the count of forcings instead would not do: an empty disk starts from the founding map,
  and would take a forcing of long ago for its own.

**Bugs that the stories found.**

- Asking again made a replica give up its vote in every new term, not only the term of its clearing; and a
  leader that had stepped down waited exactly as long as the next in line. Together they split 20 elections in a row.
- A leader sent checkpoints only once its term's first entry had committed. With a majority of followers in
  need of one, that never happened.

**The stories can fail.** Thirteen safeguards were taken out, one at a time. Eleven made a story fail at once. The
story of the overwritten tail passed without its safeguard, because an append happened to arrive before the
heartbeat; it now restarts at each of 20 moments. The forgotten vote had no story, and now has.

[How long a start takes](start-time.md) is a matter of its own.

## How it works in format 12

A leader that falls silent is replaced in about a second, and sooner if its connections close. Elections use *PreVote* (Ongaro, 2014, section 9.6).
Unlike Raft's, the election timeouts are not random: the replicas stand in the order of the map, a little apart.

A leader also gives way by *leadership transfer* (section 3.10). It does so when its store is stopping, or its CPU, disk or link is much slower than a follower's, or it cannot reach a new replica.
The leadership goes back to the map's first replica once that replica has kept up for five seconds, and no replica is being copied.

The second way follows the recovery protocol of Viewstamped Replication (Liskov and Cowling, 2012, section 4.3). That protocol needs answers from a majority
that is not itself recovering. Ours asks all the replicas, and so also works when all of them restart at once.
With two stores of three down and only one back, a partition therefore waits for the other.

Unless that one was [*excused*](../crates/db/wire/src/excuses.rs) before. A voter that has been away for ten seconds is, if the others are a majority. From then on a majority must be found
among those, so the absent one holds no promise, and a replica that recovers does not ask it. It counts again about a second after it returns.

The runs of a replica are numbered, as its [*lives*](../crates/db/replica/src/lives.rs), and nobody heeds an earlier life than the latest that it knows. So a frozen process that wakes beside its replacement is in no majority.
Every message also names its sender's [*history*](../crates/db/wire/src/history.rs), and stores of different histories do not mix. An unsafe recovery leaps to terms of its own, and a replica that has committed what was undone is set aside.
The cluster then serves nothing until a [repair](../crates/db/engine/src/repair.rs) has made the partitions agree again. A service joins its [phases](../crates/db/wire/src/repair.rs) through `Occasion::Repair`, and must count there all stored bytes that its rows refer to.
Replicas that recover on each other's word note that [*cold start*](../crates/db/replica/src/cold_start.rs) with its time. If they then see that the partition had other voters before that time, their disks were a backup, and they are *revived*: they count as having lost their logs, and stop all partitions until they are replaced or the operator has chosen a history.

A replica that is too far behind for the log is sent a checkpoint, but only the pages and bytes of files that it does not find intact on its own disk.
