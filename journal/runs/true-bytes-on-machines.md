# The true bytes on separate machines

**The questions**, written before the runs. One machine cannot answer them, since its nodes share cores, a disk and a loopback whose packets cost nothing.

1. Where does the time of the bytes run go on 24 machines, with `e2210dd9` and after each big change?
2. What does one slow link cost it?
3. Does a machine make as many tasks among 128 as among 32, and does the whole night of 30 TB end, verified?
4. On sixteen stores, is the night still slower than at `ddf19c2d`?

**Method.** The machines are virtual, with 4 cores, and their network is a tunnel on those cores, with an MTU of 60,000. 24 of them, in six zones, had a holder and a worker of 64 slots each. Three more were stores.
Each run had a fresh cluster of 16 partitions, with the defaults, and the operator's query every second. Both builds had the profile `release`. *New* is `2f221e75`, which does not yet [sync after it frees room](../bugs/unsynced-punch-loses-live-files.md).
[The jobs](../spikes/fair-nights.patch) have 80,000 tasks and about 60 GB. `bytes` is the generator's. `survey` and `relay` are fair nights of other shapes. One developer had read `survey`, so `relay` was written later, and nobody tuned to it.

## The roofline

With nothing but 1 MiB writes in a ring, a machine sent and received about 320 MB/s (224 to 379), for 2.1 cores. That is 7 ms for each MB. A lone small message with its acknowledgement cost about 250 µs. The disk wrote 1,600 MB/s.
At 1.25 bytes for each byte written, 60 GB thus need **9.8 s**. Links of 440 MB/s, as in the targets, would need 7.1.

| a task of 750 kB, at least | ms | copies of its bytes | system calls | packets |
| --- | --- | --- | --- | --- |
| 0.94 MB through TCP and the tunnel | 6.6 | the system's | 8 | 16, and 4 acknowledgements |
| AES at both ends, checksums and parity | 0.45 | 2.5 | | |
| the whole copy, to and from the machine's own holder | 0.3 | 3 | 4 | |
| 1.7 MB to the disk, in batches | 0.4 | none | 3 | |
| the task's own hashing | 0.45 | | | |
| together | 8.2, or 25 million cycles | | 15 | 20 |

Only the first row is measured. The others are estimates from the profile's rates.

## Old against new

The builds took turns on the same files, the old one first, with a new seed for each round. The new runs were verified, with one file in twenty read back. The old ones had the same digests. No task ran twice, and no answer to the query was wrong.

| `e2210dd9`; new | seconds | times as fast | packets a task | sent for each byte | read locally | holder and worker, ms a task |
| --- | --- | --- | --- | --- | --- | --- |
| `relay` | 24.9; 17.0 | 1.46 | 47; 26 | 1.73; 1.39 | 53%; 89% | 10.6; 6.3 |
| | 23.5; 16.2 | 1.45 | 45; 26 | 1.69; 1.44 | 59%; 86% | 10.1; 6.2 |
| | 24.4; 15.6 | 1.56 | 46; 26 | 1.70; 1.43 | 58%; 87% | 10.4; 6.1 |
| `bytes` | 31.6; 23.1 | **1.37** | 48; 29 | 1.70; 1.47 | 64%; 85% | 10.7; 6.8 |
| | 28.3; 19.3 | 1.47 | 47; 27 | 1.70; 1.44 | 66%; 88% | 10.4; 6.5 |
| | 26.2; 17.0 | 1.54 | 47; 27 | 1.67; 1.42 | 68%; 89% | 10.3; 6.4 |
| a shuffle of 8 by 8, once, by its digest alone | 27.6; 17.7 | 1.56 | 55; 30 | 1.63; 1.61 | 69%; 68% | 11.7; 6.8 |

The new build [puts such a job on three partitions](../saving-without-slots.md), where the old one used all sixteen. In a `survey` of the new build, 14% of the tasks and 4.6% of the messages crossed partitions.
A task now makes and saves its large outputs after it has left its slots. So `verify` still proves that no worker was over its slots, but that no longer bounds the tasks that are under way.

**One link at 100 Mbit/s.** The three `relay` files then took 17.2, 17.2 and 18.2 s, or 1.01, 1.06 and 1.17 times their calm runs. 64, 65 and 5 tasks ran again. All had the right digest, and the last was verified.
The old build was not run so. The alerts had passed by the time that we asked `status`.

**Power cuts.** All 28 machines lost power twice under a `survey` of 60,000 tasks, beside 48 loops of `fs put`. All 2,099 confirmed files were right, and the job was verified. Right afterwards `status` said that 27 of 2,764 volumes lacked a copy or were moving.
Half a minute later it exited with 0. No holder logged damage or a missing block, so these were probably opened while holders were still starting. We did not prove that.

On one machine, a model that had not written the code cut the power of all stores and holders 31 times, on ext4 with a journal and on XFS, also after full and failing disks and beside `e2210dd9`. All 13,582 checks of blocks found every part on the disks.
Without a journal it found [an old loss](../bugs/unsynced-punch-loses-live-files.md).

## Where the time goes

The third round of `relay`, with `e2210dd9`. "Others' CPU" is the tunnel.

80,013 tasks and 60 GB took 24.4 s, or 3,275 tasks a second. Tasks held 85% of the slots' time. The machines sent 1283.0 kB and 46.17 packets a task, or 1.70 for each byte written, and read 58% of large inputs locally.

| seconds until | half of the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| submitting | 0.3 | 0.3 | 0.3 | machine 0 |
| running | 24.0 | 24.2 | 24.4 | machine 14 |
| recording | 24.2 | 24.4 | 24.4 | store-1 |

| a task's ms | mean | median | p99 |
| --- | --- | --- | --- |
| ready to leased | 2048 | 37 | 16766 |
| leased to started | 88 | 58 | 367 |
| started to ended | 417 | 350 | 1971 |
| ended to recorded | 59 | 53 | 168 |

| machines, to the 90% | computing | our system calls | others' CPU | stolen | idle for the disk | idle | least idle | disk busy | MB/s sent: mean; most | received | written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 with submitter | 0% | 0% | 1% | 0% | 0% | 98% | 98% | 0% | 0; 0 | 0; 0 | 0; 0 |
| 3 with store | 14% | 7% | 20% | 3% | 2% | 54% | 53% | 20% | 6; 7 | 6; 6 | 15; 15 |
| 24 with holder and worker | 18% | 19% | 33% | 5% | 8% | 17% | 15% | 61% | 183; 254 | 183; 221 | 257; 288 |

| µs a task | running | waiting for a core |
| --- | --- | --- |
| holder/sockets | 5911.6 | 23573.8 |
| worker/workers | 4482.5 | 2256.2 |
| store/replicas | 579.9 | 263.0 |
| store/writer | 112.8 | 77.1 |
| store/sockets | 69.3 | 68.8 |

The machines are busy, and the tail is a fraction of a second. So each had to be given less to do. The same file with the new build, in which saving counts as "ended to recorded":

80,013 tasks and 60 GB took 15.6 s, or 5,131 tasks a second. Tasks held 64% of the slots' time. The machines sent 1075.5 kB and 26.13 packets a task, or 1.43 for each byte written, and read 87% of large inputs locally.

| seconds until | half of the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| submitting | 0.5 | 0.5 | 0.5 | machine 0 |
| running | 15.1 | 15.4 | 15.6 | machine 6 |
| recording | 15.3 | 15.6 | 15.6 | store-1 |

| a task's ms | mean | median | p99 |
| --- | --- | --- | --- |
| ready to leased | 714 | 50 | 10118 |
| leased to started | 51 | 22 | 337 |
| started to ended | 177 | 132 | 1079 |
| ended to recorded | 216 | 179 | 756 |

| machines, to the 90% | computing | our system calls | others' CPU | stolen | idle for the disk | idle | least idle | disk busy | MB/s sent: mean; most | received | written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 with submitter | 0% | 0% | 2% | 0% | 0% | 98% | 98% | 0% | 0; 0 | 0; 0 | 0; 0 |
| 3 with store | 12% | 7% | 18% | 1% | 2% | 61% | 62% | 17% | 12; 14 | 10; 11 | 19; 19 |
| 24 with holder and worker | 18% | 17% | 39% | 6% | 8% | 12% | 14% | 65% | 251; 320 | 251; 281 | 411; 446 |

| µs a task | running | waiting for a core |
| --- | --- | --- |
| holder/sockets | 2617.2 | 8776.1 |
| worker/workers | 1883.1 | 1497.5 |
| worker/transfers | 1616.3 | 3156.1 |
| store/replicas | 281.9 | 86.8 |
| store/writer | 65.8 | 26.9 |
| store/sockets | 49.9 | 32.4 |

`bytes` has a tail of 0.6 to 4.8 s from the 90% to the end, with either build. By their depth and sizes, its last pipelines and files of hundreds of MB are the cause; we did not trace single tasks.

### Step by step

These are single runs of `bytes`, on an earlier cluster whose machines lost 13 to 19% of their time to the hypervisor. Like runs differ by a tenth, so only the counts tell the steps apart.

| build | s | packets a task | sent for each byte | holder, ms |
| --- | --- | --- | --- | --- |
| `e2210dd9` | 31.0 | 49 | 1.70 | 6.0 |
| [cheaper saves](../holder-cost.md), [batches](../batches.md), [ranks](../ranks.md), [saving without slots](../saving-without-slots.md) | 30.9 | 35 | 1.59 | 4.1 |
| and [cargo and the local socket](../the-wire.md) | 32.0 | 34 | 1.57 | 3.3 |
| the same with two socket threads | 28.1 | 34 | 1.55 | 3.4 |
| with one socket thread, but fuller batches and one volume a writer | 23.3 | 34 | 1.57 | 2.8 |

[Passing](../passing.md) and the last changes came after these, and took the bytes from 1.57 to 1.44. On another cluster, 160 slots in place of 64 alone took `58d79661` from 29.9 s to 25.0.

### What stands in the way

- **The tunnel.** It takes 39% of a machine, and all our own work 35%. A machine spends 13.8 ms on a task, where the roofline has 8.2. The busiest machines send at the bare network's rate.
- **Unequal machines.** Every holder gets an equal share of the pieces, and a batch waits for all six. In one run, the machines that lost 44 and 46% of their time to the hypervisor idled for 7 and 11%, and still received their full share. Fast ones idled for up to 30%. Shares by speed are not built.
- **Remote reads** are about 0.18 of the 1.43 bytes.

## 240 machines

Nine stores had 8 cores each, and 18 partitions. Even 32 of this cluster's machines were half as fast as those above. Its tunnel cost a third more for each byte, and its hypervisors took three times as much, which may not be the whole cause. Each run is single, and the first two were not verified.

| `bytes` | tasks | s: 90% of the machines; the last | tasks a second and machine | sent for each byte | read locally | idle | reruns |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 machines, two jobs | 100,000 | 34.6; 43.5 | 72 | 1.81 | 66% | 39% | 0 |
| 240 machines, 15 jobs | 750,000 | 31.4; 37.0 | 84 | 1.77 | 53% | 43% | 88 |

So a machine makes 1.17 times as much in the larger run, or 1.10 up to the 90%. One and the same machine was last in both. But the machines idle far more than in the small cluster, so this shows only that 240 are no worse than 32 on this test bed.

**The night did not fit.** At this cluster's rate, 40 million tasks would have taken over 500 core-hours, and left too little for the runs among sick machines. We let no new job begin after twelve minutes.
Every second machine submitted jobs of 20,834 tasks, one after another. While its next job ran, it verified the last one, read back all its remaining files, and deleted them.

| | |
| --- | --- |
| done | 857 jobs: **17,854,738 tasks and 13.6 TB** in 801 s, or 22,300 a second |
| verified | all, after 862 s, with 7.7 million files and 2.9 TB read back. 246 jobs passed only with reruns allowed |
| the operator's query | 617 answers, all right |
| the machines' time, in the middle | 20% holders and workers, 14% stolen, 31% idle; the rest is the tunnel and `verify` |
| a store's memory | 2.6 GB at most |

With no fault, the run showed these. None has been traced.

- **559 tasks ran again.** Twelve times a worker found its machine far slower than the others, and gave tasks back.
- **Leaders changed 221 times**, and the stores logged 110 transfers, most of them for delay. The stores had lost a quarter of their time to the hypervisor in the run before.
- **`status` named over 30 holders as slow**, once found a holder that did not answer, and once two partitions without a leader.
- **Only 24% of the large reads were local**, with 120 jobs at once, and a machine sent about 2.4 bytes for each that was written, `verify` included. The jobs also ended in waves, since they share the slots evenly.

## Sixteen stores

These runs had one round each, were not verified, and differ by a tenth with their order. [Strained stores](../strained-stores.md) has the others, and what was tried.

| thousand tasks a second | `ddf19c2d` | `e2210dd9` | `58d79661` | with the changes for strained stores |
| --- | --- | --- | --- | --- |
| 10M tasks, on sixteen machines of workers | about 216 | 208 | 208 | |
| 6M tasks, on ten | 288 | | | 219 |

So the target is missed, and the cause is not found. Leaderships still moved 4 to 12 times in a run. The final build has not run on sixteen stores.
