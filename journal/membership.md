# Membership: the map is the configuration

> Since format 14, the middle of a move is [a joint configuration](joint-moves.md). The map is still the only record of it.

**Problem.** Replicas must move between stores under load, and the [rule for rejoining](rejoining.md) must
stay sound: a store may come back with a disk from before any number of moves, and must then ask the right
replicas. A store also has to start and drop replicas, which no entry in their own logs can tell it to do.

**Options.** This choice rests on reasoning, on [scripted tests](../crates/testing/replication/tests/scenarios/moving.rs), and on the simulator.

1. *Configuration entries in each log*, as Raft's authors describe. An old disk then has an old configuration,
   perhaps an uncommitted one, a truncation must undo one, and a removed replica must keep its last for ever
   to answer with. The map would be a second copy that lags.
2. *Joint consensus.* One step fewer for a move, and all of the above.
3. *No configuration in any log.* The map partition issues each partition's voters in one line of generations,
   and a replica uses the newest map on its store's disk. MongoDB reconfigures without its log too (Schultz et
   al., 2021); with a single issuer there are no rival configurations to order.

**Choice.** 3. A removed replica answers with its successors by doing nothing special: its store sends its map
to whoever has an older one. The price is that nothing moves while the map partition is down.

**The rules.**

- Generations differ by one voter, so their majorities meet.
- The next is issued only when this one has *settled*: a majority of it has it on disk, and has acknowledged an
  entry logged in it. That majority holds all that was committed, and it meets every majority of the generation
  before, in which it no longer votes.
- A learner is made a voter only once it has this generation, and giving up a move begins a new one with the same voters.
  So no map that drops that replica can still be on its way to its store.
- Replicas vote, and count the others' answers when they rejoin, only within their own generation, and listen only to its voters.
- A suspect ignores a leader of a later generation, since its earlier life may have helped to settle that one.

**Holes found on paper, before the code.**

- L leads {L, A, B} and has an entry on itself and the learner D. A wins a later term with B, overwrites the entry,
  and moves the partition to {L, B, D}. If L, cut off, merely adopted that map, D's old acknowledgement would
  commit the entry. So a leader leads on only into the generation after one that it has itself seen settle.
- A rolled-back voter asks only the voters that it knows, so it might miss its own vote for a new one. A pre-vote
  prevents that, because other old voters must already have the new generation. An invitation to take over skips
  the pre-vote, so no heir is chosen before the generation has settled. A leader whose disk is stuck until then steps
  down instead.
- A replica that is dropped and added again in one run of a store is an empty disk with an old life. Lives are
  now per replica.

**A hole that is half closed.** The founders {A, B, C} move to {C, D, E} while A is cut off. The drained B gets a new
disk, and C is wiped. Both start from the founding map on A's side of the cut. Only one of the present voters was harmed,
but two of the founders, and nothing on that side can know of the move. They do know that their disks are empty, so
they [clear nobody](rejoining.md). If one of them has an old *copy* instead, the three see exactly what they would if there
had been no move and one disk were lost, and then they must go on. So the rule on disks still covers every generation:
a former replica with a lost or old disk counts as harmed until it has learned the current map. [Retired stores](retired-stores.md) has since closed
the hole wherever anybody can know of the move.

**What the simulator found.** A client with an old map asked a store that had dropped its replica and was now its
learner again. That said "no bytes", and the client reported damage: 4 of the first 600 seeds. Only a voter
says so now. A rarer form, in 1 of the next 2,000 seeds, had the only replica and the client both on an old map. A
client now believes "no bytes" only after it has found the true leader by a read, and asked that too.

**Two of the simulator's checks were wrong for moves**, and one of its faults. A request that came to a minority may
rightly be answered once the voters have changed; a handover spoils a snapshot even in calm weather; and a store that
was "isolated" could still reach those that joined later. Each was narrowed or mended only where stores change.

**Not done.** New partitions. Moving the existing ones lets a cluster grow under a running job, up to the number that it
was founded with. A new one needs a safe birth on empty disks, and every kernel must know of it before any job names it.
