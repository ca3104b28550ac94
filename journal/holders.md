# Bytes go straight to holders

**Problem.** The real night writes 750 kB a task. Every byte went through a partition's leader and its Raft log, at 13.8 ms of store CPU a task.
Sixteen stores made 1,090 such tasks a second, which is 0.7% of the peak, while the disks of all other machines stood idle.

**Choice.** A writer sends each block to the three holders of a *volume*, and lists the blocks in the commit that it makes anyway. This file is about that choice, the writer and the reader.
[The owner](owners.md), [the holder](holder-process.md) and [the upgrade](inherited-volumes.md) have their own.

## Rivals, in a spike

These are CPU ms a MiB for files of 375 kB with fsync, as means of two runs on a very busy machine's loopback.

| | saving: writer; servers | reading: reader; servers | one save, ms |
| --- | --- | --- | --- |
| the floor of AES, CRC and TCP | 1.7; 1.8 | 0.6; 0.6 | |
| **three copies in volumes** | 2.5; 3.8 | 0.6; 1.2 | 2.2 |
| erasure coding, 4+2 | 1.6; 3.8 | 0.7; 2.1 | 2.0 |
| a file for each block | 2.3; 8.6 | 0.6; 1.2 | |
| through Raft, whole tasks | 1.6; 13.8 | 1.7; 4.9 | 6.2 |
| SeaweedFS 4.18 | ?; 14.6 | ?; 3.1 | 7.9 |
| MinIO 4+2, one process | ?; 31 | ?; 8.1 | 8.8 |
| Garage 2.2 | ?; 76 | ?; 6.0 | 70 |

The peers had no TLS, and SeaweedFS synced one copy of three. [A later run](holders-finished.md#other-systems) has the finished product.
Erasure coding lost. Against a copy on the writer's own machine it saves only a sixth of the traffic. It doubles the syncs, needs four connections for a read, and cannot run on three stores.

## The writer and the reader

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Which protocol? | Two more requests in the stores' own frames | a protocol of its own, as in the spike | Windows, progress on thin links, tunnels to stores and the simulator all work unchanged. The price is two more copies and a second checksum of each block |
| What if one holder lags? | After 300 ms the writer shuns it, and sends the block to a volume on others | counting two answers of three | Every holder of an open volume then has every linked block, so no row need say who lacks what |
| What is lagging? | Standing still, or taking five times as long as the others | standing still alone | A holder on a thin link always moves, and would set the pace |
| How many volumes? | One for each partition, and up to four under backlog | always two | A command that saves one file opens one volume. Passing a holder over costs one more call |
| When are blocks listed in the commit? | Up to 64 blocks that are linked within about 20 s | always | A volume that must move stays open for five minutes at most. A function that wrote a file and then computed for an hour would run again and again. So functions and transactions still begin an upload |
| How does a reader learn a holder's address? | From `LocateBlocks`, whenever a hint names a holder that is new to the process | a request of its own | Each lookup teaches three addresses, and a removed holder sends the reader to the owner by itself |

These were reasoned. No rival was built. The throttle on uploads is gone: a holder stops reading when its disk is behind, so nothing is refused and sent again.

## Measured on one machine

Each row is `generate bytes --tasks 6000` with seeds 11, 12 and 13, run in turn on 8 workers and one disk, with fsync and TLS. The load was 35 to 120, and all runs were verified.
CPU is in ms a task. It includes the stores' cost at rest, which was 0.36 to 0.49 cores in every version, or 0.8 to 1.6 ms a task.

| | seconds | stores | holders | workers |
| --- | --- | --- | --- | --- |
| through Raft, `977bb65` | 18.7, 21.0, 19.3 | 13.4, 10.9, 9.0 | | 2.7, 2.5, 2.1 |
| three stores as holders | 10.4, 11.2, 11.9 | 5.8, 6.0, 6.0 | | 3.1, 2.8, 2.3 |
| six separate holders | 17.1, 18.2, 15.3 | 3.5, 3.1, 2.9 | 4.5, 4.5, 4.2 | 3.1, 3.0, 2.7 |

**Both targets for CPU are missed here**: 5 ms for stores and holders together, and 0.3 ms for stores beside separate holders. Such stores hold no volume. At a few hundred tasks a second they pay for waking up, since
nearly every call gets an entry and a sync of its own. The `night` shape, which has a thousandth of the bytes, cost them 8.3 ms a task when paced to 350 a second. Only a run at a high rate can show their share of the bytes.
Six holders on one disk were slower than three stores. We did not find out why. They make more and smaller syncs, as they also take the files of 8 to 64 KiB.

A holder spends 16% on copying, 10% on AES and 6% on checksums, and about 15% on waking threads. A block is copied from TLS to the frame, from the frame to the request, and from there to an aligned buffer. Two of those could go.

The following are single runs, with the folders in memory.

| | before | after |
| --- | --- | --- |
| One task writes 3,000 files of 100 kB: through Raft; to holders, 16 at a time | 7.3 s | 0.9 s |
| One task reads them: through Raft; from holders | 4.7 s | 1.8 s |
| The same from holders: one file at a time; with the window across files | 1.8 s | 0.7 s |
| Stores' CPU a task with ten holders: taking files of up to 64 KiB; of up to 8 KiB | 2.7 ms | 2.1 ms |
| 12,000 tasks on ten holders: no fault; one holder killed | 11.0 s | 11.2 s |
| The same with three seeds: no fault; one holder stopped for 0.9 s of every second | 11.0, 10.4, 7.2 s | 16.9, 10.0, 13.5 s |

So a stuttering holder left 53 to 100% of the rate, against a target of 75%. No task ran again. A likely cause is that a reader gives a whole block 0.8 s before it asks the next holder, and doubts a holder for only 10 s.
Workers and holders keep free memory for 10 s. That alone showed no gain above the noise here. Never giving memory back saved 10 to 15% of their CPU on separate machines.

A task wrote 3 GB and another read it in a worker of 390 MiB, of which 256 are its cache. `fs get` piped into `fs put` copied that file with 81 and 78 MiB.

## What was wrong at first

- **A false loss.** A block counted as lost if all its holders denied it, and a second lookup named no other. A review found the hole: one holder denies, fills, and the other is dropped and denies too. The second lookup must now name the very same holders.
- **Giving up on a pause.** A task gave its slots back once the owner called all holders silent. In the simulator that was too late for a holder that had died (8.4 s), and needless for one that paused. A refused connection now decides, as it does for stores.
- **A dead connection.** After a holder's power cut, a writer waited 5 s on a connection that nobody had reset. It now probes after half a second.
- **One file after another.** On sixteen machines the last tasks took 13 s of a job of 51. We suspected the window of one large file. But those tasks gather thousands of files, and each cost a round trip. The window now runs across the ends of files.

## Not built

- The workers of one process share the fetch of a block. Two processes on a machine fetch it twice, except for programs' large inputs. Small files that miss the cache together are fetched once for each task.
- A reader asks the owner for every block but the first, so it waits while the owner is down.
