# A move passes through a joint configuration

**Problem.** With three zones and one replica in each, a move within a zone went {A, B, X} → {A, B, X, Y} → {A, B, Y}. The middle took three of four voters, and X and Y shared a zone.
Losing that zone then left partitions without a leader in 8 runs of 11 of `rack-lost-during-a-move-stops-partitions`, once partition 0. If the zone came back with empty disks, two incomplete logs passed for lost writes, and `status` pointed to `node abandon`.

**Options.** The model in `crates/testing/model/src/moves.rs` tried the first three.

| the middle of a move | result |
| --- | --- |
| one majority of all four, as before | Safe. The model loses the zone in 5 steps, and takes its empty disks for a loss in 5 |
| none: swap X for Y at once | Forks the log in 8 steps: {A, Y} commit in the new configuration while {B, X} elect in the old |
| a majority of {A, B, X} and a majority of {A, B, Y} | Keeps every property, in 2.1M states with two terms. With three, which the tests leave out, there are 18.8M |
| drop X first, and then add Y | By reasoning: {A, B} needs both, so losing either other zone stops it |
| pass through a learner in a fourth zone | By reasoning: there may be none, and every move would copy twice |

**Choice.** The joint configuration. It is one flag on the move in the map, so a move has the same three steps, and the [map is still the only record](membership.md). In effect X and Y share one vote, which is cast only if both agree.
Every rule that counts voters now goes through [`quorums.rs`](../crates/db/wire/src/quorums.rs), and is applied to each *electorate*.

| rule | in a joint configuration |
| --- | --- |
| commits, elections, ReadIndex, CheckQuorum | The Raft library's own joint counting |
| settling, and excuses | A majority of each electorate, without the excused. As before, no new excuse begins in the middle of a move |
| whom a recovering replica asks | All four, as before |
| when incomplete logs are a loss | If they are a majority of *either* electorate. A write may have been committed before the move or after it, by stores that then lost the map. X and Y are a majority of neither |
| when a recovery waits for the greeting | If the recovering replicas could be a majority of either, since the move can end or turn back |
| unsafe recovery | Giving up any of the four ends the move, and with it the flag. The rest are one electorate |
| `status`, and clients that give up early | They counted halves of the list of voters, and would have called a working partition down |

The rule on disks is now a little wider: a minority of each electorate may be harmed, which can be two disks of four.

**The raise.** The flag is set when the learner becomes a voter, if that entry runs in format 14. So a configuration's number always means one way of counting, and a move that had four voters at the raise ends in the old way.
The map's own format is not enough. It rises a few entries before the log's does, and a checkpoint in between would drop the flag on some replicas only.

**A trap in the library.** Raft leaves a joint configuration only for its new side, and commits whatever that allows at once. A move that turns back would thus count {A, B, Y} for an instant, and would forget the progress of X, which may be the leader.
So the steps are taken on Raft's tracker, and Raft counts once, at the end.

**The planner.** A drain used to take the best store that was up. If the zone's other store was silent for a few seconds, as one is that has just joined, replicas went into a second zone and later moved back. A drain now waits until that store is up or dead. A rebuild does not wait.

**Changing the number of voters** has the same trouble: three zones cannot hold four voters safely. So it [goes from three to five](number-of-replicas.md) in one joint step, with two learners.

**Tests.** The stories in `zones.rs` lose each zone at nine moments of each partition's move, for good and with empty disks. One shows format 13 stopping. The simulator's `--zones` does the same under load, and finds the old counting as the planted bug `MoveWithOneMajority`.
