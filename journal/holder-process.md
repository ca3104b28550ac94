# How a holder keeps its files

> Since then, [files stay open between saves, and a holder has a socket thread for every two cores](holder-cost.md).

[The owner](owners.md) says what a volume contains. This page is about the other end: the process with the disk.

## The shape of the code

The simulator has to run the holder's real decisions. Two shapes were weighed, on paper only.

| shape | for | against |
| --- | --- | --- |
| A machine of inputs and effects, as the replicas are | no runtime | Filling a volume has seven steps that each wait, and each would become a state |
| **Async code over a `Disk` trait and the driver** | The simulator already runs the driver on tokio's paused clock | Every `select!` must be biased, and every map ordered |

The first draft gave the crate its own files and sockets. They went into `tablestack_store` instead, which has the outbox, the lobby, the budgets for large frames and the reading around bad sectors.

## The wire

The spike had a head of 24 bytes and the bare block. `Put` and `Get` are instead two more requests in the stores' frames.
That costs one more copy and one more CRC of each block at each end, which was not measured alone. In return the driver's window, probes and tunnels, and the simulator's network, work unchanged.

## Syncs

Each volume has one lock. A `Put` adds its blocks to a list and waits for the lock, and whoever gets the lock saves the whole list.
So syncs are gathered without a thread for each volume, and the same lock keeps a punch or a deletion from crossing a write.

Files are opened for each operation, and read and written around the page cache. Blocks of format 11 share pages with their neighbours, so only those are written through the cache, unpadded.

## Mending apart from freeing

The design had one loop that frees, fetches and reports. A fetch from a silent peer would then have held up all freeing for that owner.
So mending has a queue of its own, which keeps only volumes' names. A mender asks the owner for the list of blocks when its turn comes, under the same lock as the reviews.
That keeps the rule that an answer is carried out before the next question, and a disk of 80,000 volumes is refilled without 80,000 lists in memory.

A block that fails its check may just have been freed. So the holder asks the owner again before it reports damage, and again before it reports a loss.

## What it costs

All on one machine of 32 cores, at a load of 50 to 140, with a release build.

For 2,000 tasks of the shape `bytes` on three holders and ext4, the profile of the holders has 15% copies, 20% wake-ups, 7% AES, 4% CRC and 5% page faults. Fewer socket threads gain little, and would cap a holder at about a gigabyte a second, so it keeps four.

| socket threads | holders' CPU a task, two runs | context switches a task |
| --- | --- | --- |
| 1 | 4.8 and 5.1 ms | 34 |
| 2 | 5.8 and 5.5 ms | 41 |
| 4 | 5.2 and 5.3 ms | 46 |

`up --holders 500` takes 6 s, and a job on it verifies. At rest a holder has 7 MB and takes 2 ms of CPU a second.
But the three stores then take 1.8 cores. The likely cause is the reviews: each holder asks each of 16 owners every 3.5 s, which is 2,300 fresh reads a second.

## Wrong guesses

- *A start need only doubt the open volumes whose files it finds.* A holder that restarts on an empty disk may get the writer's next block before its first review, and the file then looks new. Now every volume that is open during the first review is reported as lacking, which closes it.
- *A block that is partly a hole is missing.* A file system that compresses keeps zeros as holes, and the holder would have fetched such a block for ever. Only a block that is all hole, and not all zeros, counts as missing without being read.
- *A removed holder can just exit.* In the first run it left 46 MB behind, since it heard of its removal before its next review. It now reviews once more.
- *The same credentials mean the same cluster.* Stores that are bootstrapped again by mistake issue the same serial numbers, and would call the old files deleted. A separate holder notes the bootstrap in its folder, and a store's holder starts only on its store's history.

## Open

- Rot in an open volume is mended only once that has closed.
