# What stops the night on separate machines

**Problem.** The goal is 1,050,000 tasks a second. [Eight machines](first-runs.md) did 187,000 to 221,000 and looked a third idle, and we did not know why.
These trials had 16 stores of 4 cores and six machines for 2,000 workers. Each is one run of 12M to 18M tasks, most not verified, on hosts with
other tenants: two like runs differ by a tenth. *Plateau* is the rate without the start and the tail.

**0. The disks' size** had stopped four stores at 16M tasks.

**1. The machines were not idle.** Three stores that saw 13 to 18% of their time idle were at 96 to 99% as their hosts measured them. A virtual machine pays
for its host's work on packets and writes. Its link is not the limit: a store sent 100 to 150 MB/s, and could send 350 to 650.

**2. Workers never settled.** A profile led with TLS handshakes. Every partition had a backlog, yet half of the workers were on the move at any time, and
a worker keeps only eight connections. A partition with few workers asked sixteen others, and each gave an eighth of the difference, so it ended with too many.
It was set off when a partition whose tasks were fetching names took its workers for spare. Now two of the sixteen even out at a time, and such a partition keeps its workers (`0110a95`).
The two changes were measured only together.

| | tasks a second | store µs a task | worker µs | workers that one store sent on | its handshakes a second |
| --- | --- | --- | --- | --- | --- |
| before | 216,724 | 116 | 61 | 11,800 | 174 |
| after | 308,642 | 77 | 34 | 650 | 30 |

**3. A slow link was clogged for good.** At the end of a night most workers go to the last busy store. With 4,000 workers, two runs of two then crawled for
half a minute, and leases expired: that store sent 100 MB/s and committed almost nothing. A leader sent a follower's whole window again when it had not moved for half a second, and
the copies then kept it from moving. Now it sends an empty append, which only a follower with a gap refuses (`95c006f`). Two runs since did not crawl, though windows stood still
twelve times. The copies themselves were not counted.

**4. The slowest machine held an even share to the end.** The plateau was now 410,000 to 440,000, but nights averaged 250,000 to 300,000: two stores had done half as much as the others.
One's host withheld a third of its time, and the other had a thin link. Replacing them made two others the slowest. So [a partition that is behind gets less](sparing.md), which gave 315,000 against 371,000.

**5. The submitter fell behind on one partition.** With 24 partitions a chunk is small, and four in flight to a slow store carried 5,000 tasks a second. Two million tasks elsewhere waited for
those, and the rate fell to a fifth for 10 s, in two runs of two. Now 32 small chunks may be in flight, and those that wait count as backlog (`6cf4eeb`). It has not come back.

**6. What stops it now is the stores' processors,** with the slots close behind. In a night of 40M the hosts saw the stores at about 90%, and the busiest at 98%. Of a store's four cores its own threads get 1.7,
half of that for the shards, and the tunnel 0.4. Queues there stretch a slot's turn from the 110 ms of sleep to about 290, and 128,000 slots over 290 ms are 440,000 a second.
Twice the workers raised the plateau only to 500,000. The hosts' figure alone proves little, since smaller batches keep it above 80% at 150,000 a second too; but the rate follows the number of stores.
The goal needs a turn of 122 ms, so stores that are far from full: by arithmetic, well over 40 of these.

**7. With twice the cores, it is the time that a commit takes.** Later, stores of 8 cores [gave 422,000 to 477,000](runs/separate-machines.md#toward-the-goal), with a third of their time idle, and a store's busiest shard under half busy on the mean. A slot's turn was still 249 ms.
Under that load a bare round trip between two machines took 9 to 40 ms on the mean, where it takes 2 when idle, and a turn has several. We had expected cores to be enough.
A worker that was given its next task ahead of time would not wait for them. That was not built: capacity would no longer match the assigned tasks, which is a promise.

**Tried, with no gain.**

| | tasks a second | against |
| --- | --- | --- |
| shards that rest 8 ms between polls, and reports that linger for 16 | 297,000 | 309,000 |
| four entries in flight, on four shards | 302,000 | 309,000 |
| four partitions a store, not two | 269,000 | 357,000 |
| no handovers for slowness, and more connections of each kind | 275,000 | 297,000 |
| a saturated partition asks for no more workers | 293,000 | 303,000 |
| the bytes run on 12 stores, with 32 connections for a worker's blocks, not 8 | 147 MB/s a store | 155 |

**A rebuild sent three partitions twice,** and the old logs show why. Their leader, busy with sending, handed them over for slowness just as they arrived. Only a leader kept the log for a replica that
was catching up, and the heir had dropped it after 30 s. Now a leader tells its followers what to keep (`adf629b`).

**Still open.** A copy of a replica goes at a fixed rate, and on a weak link it [seems to crowd out commits](runs/separate-machines.md#growing-and-shrinking); it should yield to them. Three saturated stores handed partitions over 50 to 75 times in 70 s, and twelve 7 to 19 times; on other machines, at `718dd48`, they did not at all. One of the first runs had a tail of 17 s; its logs show one task that took 9 s on a store whose host withheld
a third, and no more.

**Found later:** why [the bytes run](bytes-across-stores.md) got a third of the link on 12 stores, why [ready tasks waited](directories-ahead.md) over 50 ms, and why [starts took ever longer](start-time.md).

**Wrong guesses.** We suspected the network's bandwidth first, and then too few slots: before the workers settled, twice as many made it *slower*.
We took the handovers for pure waste, but the night was no faster without them. And we feared that a failover would be much slower now that an heir must run its log; it is not.
