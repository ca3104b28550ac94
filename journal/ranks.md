# Zones take turns on the stripes' ring

**Problem.** A stripe takes the writer's own holder, and then the next holder of each other zone on a ring. Holders stood on that ring by a hash. With fifty zones that is even, and only that was tested.
With six zones every stripe needs every zone, so a holder gets the pieces of all the writers in the gap since the last holder of its zone. Those gaps are geometric, and the longest grows with the logarithm of the cluster's size. Every batch waits for its busiest holder.

**Choice.** Partition 0 gives each holder a *rank*, the first number that is free in its zone. Its place on the ring is that rank with its bits reversed, and then the hash of its zone. Equal zones so take turns exactly, and each holder has the pieces of the five before it.

| option | verdict |
| --- | --- |
| Count a holder's place in its zone when a volume opens | Nothing is stored, but each death shifts all the later holders, and so makes new sets and new fatal triples |
| Of the next two holders of a zone, take the one with fewer volumes | It doubles the sets, and an owner knows only its own volumes |
| Ranks in order, without reversing their bits | The extra holders of a larger zone would all stand together, and all draw the same neighbours |
| **A stored rank** | Chosen. A newcomer takes a dead holder's place, so the sets do not even change |

A writer's second striped volume no longer avoids the holders of its first. That had halved the imbalance, but doubled the connections and the fatal triples.

The pieces on the busiest holder, by the mean, with six equal zones. The first two rows are means of 40 random rings, and a test asserts the last up to 216.

| holders | 24 | 216 | 2,000 |
| --- | --- | --- | --- |
| by hash, one set for each writer | 3.0 | 5.8 | 8.4 |
| by hash, two sets in turn, as before | 1.8 | 3.8 | 5.4 |
| by rank | 1 | 1 | about 2 by reasoning, since two zones have one holder more |

So the busiest of 216 holders had twice the load of the busiest of 24. That may be why a machine was slower in the large cluster, if that had few zones. We have not shown it.
On 18 machines in namespaces, the busiest holder used 1.3 to 1.6 times the mean CPU before, in three runs, and 1.2 to 1.3 in two runs after.

**What is left.** Zones of unequal size are even only within a factor of two. Until a dead holder is replaced, the next of its zone has twice the pieces. Before format 15 nobody has a rank.
