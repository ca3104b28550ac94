# What stops the night on separate machines

**Problem.** 40M tasks should take 267 s on 64 store cores, and the goal is 1,050,000 a second. Eight machines of 8 cores, which also ran the
workers, took 181, 214 and 215 s. [The runs](../docs/separate-machines.md) changed no code; this is what they met.

**The disk's size** had stopped four stores at 16M tasks. Eight hold 40M, in about 17 GB each.

**The processors were not full.** Six seconds of one machine, in the middle of the first night:

| | share of the machine |
| --- | --- |
| idle | 32% |
| shards | 16% |
| workers | 13% |
| the network's tunnel | 9% |
| sockets | 7% |
| the kernel's own threads | 5% |
| making patches | 5% |
| log writers | 5% |
| checkpoints | 2% |

The largest function, a lookup in a tree, had 2%. So the tables are no longer most of a store: the shards have less than the threads that move
their bytes. A task costs 98 to 106 µs here, against 55 on [one machine](patches.md). Four stores had cost 108 before patches, and sent 3.9 kB a task; six now sent 6.

**The slowest machine is the first suspect.** Every partition gets an even share of a job, and holds it to the end, so the night cannot be faster than the replicas
of its slowest partition. In the run with eight pinned stores, the one whose host withheld 38% was 12% idle, and the others 28 to 37%. That fits, but proves nothing.

**A busy store takes itself for a slow one.** With no fault, the first night had 67 handovers [for slowness](slow-stores.md), and three saturated stores had 27 in 73 s.
The delay that a store measures includes its wait for a processor. Each handover makes an heir run its log and unpack pages. Whether that costs more than
it gains, by taking work off a starved machine, was not measured, so the rule stays.

**A rebuild under load can lose the race.** Three of twelve partitions, all from one sender, took 40 to 46 s to arrive, and were sent a second time 45 s later.
Probably the log that follows a checkpoint had been dropped before the newcomer had read it. That was not traced.

**The network is the other suspect.** In the first night a machine sent up to 267 MB/s, and one connection through the tunnel was later seen to carry only 55 to 114.
In the bytes run, disks ran at a tenth of their speed and processors were half idle. Both need a real network to go further.

**Wrong guesses.** We feared that a failover would be much slower now that the heir must run a second or two of log. At 150,000 tasks a second the stalls were
1.0 to 1.4 s, of which 1 s is the election's timeout; the longest calls had been 1.2 to 1.4 s at 12,000 without patches.
