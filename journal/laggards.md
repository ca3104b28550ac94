# A replica that runs the log more slowly than its leader

**Problem.** A delta fits no tables older than its base, and a follower kept only the latest. So a follower that was behind had to gain on the leader by running entries. One that was slower never did.
As a learner it was never promoted: `node drain` had not ended after 300 s, with the learner 8,800 entries behind, and `drain-under-load-never-ends` showed it in 3 runs of 6. It had the whole log, so it was never sent a checkpoint either.

**Options**, by reasoning and by the stories in `laggards.rs`, where a slow store runs about a third as many entries as the leader logs.

1. *The follower keeps every delta until it has reached the first.* The goal then stands still. But the memory grows with the time that it takes, on the store that is already the weakest.
2. *Checkpoints alone.* One that takes longer than a delta's interval leaves the follower behind again, so it never gets back to cheap deltas.
3. *The leader keeps a base for that follower*, and sends a delta from there once the follower has reached it. This does nothing while the leader sends no deltas, or if that delta is over 64 MiB.
4. *Promote any learner that has the log.* It could have minutes of entries to run, and a failover to it would take as long.
5. *Slow the leader down.* One weak newcomer would then set the pace of the partition.

**Choice.** 2 and 3, and a bounded form of 4.

- A follower's base is the last snapshot that it was sent, as a delta or a checkpoint. If there is none, it is the snapshot that was current when the follower was found behind. The leader keeps none for a follower that is silent or lacks the log, nor while it is short of room itself.
- A follower is *outpaced* if it has the log, is 3 s late in running it, and has gained nothing in those 3 s. It is sent a checkpoint, which it now installs though it has the entries. One that gains at all is left alone, so a restart costs no transfer.
- An outpaced learner is promoted once it has installed that checkpoint. Without deltas it would never come nearer. For the same reason, a leader that is to be dropped hands over to such a follower if no other keeps up.

No message and no stored byte changed, so this works in every format. An older release declines a checkpoint whose entries it has, and is merely sent another.

**Cost.** While a leader sends no deltas, a follower that stays slower gets a checkpoint every 6 to 9 s. Only the pages that it lacks are sent. Before, its lag and its log grew without limit.

**Not covered.** A store whose disk or link cannot take the log as fast as it is written still never becomes a voter.

**Tests.** Three of the four stories in `laggards.rs` fail without this, and the fourth demands that no needless checkpoint is sent. The simulator's `--laggards` slows stores under all its other faults.
