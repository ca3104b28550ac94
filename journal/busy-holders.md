# Busy holders cost time, and not repeats

**Problem.** A writer gave up on a holder that stood still for 300 ms, and sent the block again to others. Where all machines are busy, all holders do that now and then.
Each repeat needs a new volume and new connections, which makes them busier. On 1,000 crowded nodes 4.55 bytes were sent for each, and 4% of the tasks were given back, with no fault.

**Choice.** A process remembers how long its blocks have lately taken on *all their holders but the last*. A holder may stand still for twice that. The same time delays a reader's second request, and the probe that can cost a connection.
Leaving out the last is what keeps one stuttering holder from raising its own allowance. Reads give no samples for the same reason. This replaces a rule for links on which a block took over 3 s.

Where a line is seen to have a queue, the patience is at least 1.5 s, and a holder that is only slower is shunned but keeps its blocks. That rule came first, and took [the bytes sent](locality.md#what-mended-it) from 1.76 to 1.59 in one pair of runs. The remembered time was not measured without it.

`bench/wire-bytes --machines 48`, with all 96 workers and holders on one core, and 24,000 tasks of 67 kB. These are single runs.

| | blocks sent again | reruns |
| --- | --- | --- |
| before, a release build | about 45,000 | some; the cause was not logged |
| after, a debug build with convoys | not counted; 2.1 bytes were sent for each, and most files are small enough for two copies | 490. The workers logged expired leases, and no holder out of reach |

## Convoys, which are not in

On a stripe a task of the night makes about seven requests to holders, where copies made five. Each costs a holder about 100 µs even in memory, and a sync on a disk.
[Batches](batches.md) have since taken their place. In [a patch](spikes/convoys.patch), parts of up to 128 KiB for one file share a request while an earlier one is unanswered, and wait 8 ms at most. A lone block leaves at once.
With it, the simulator's job beside a stuttering holder takes 19.4 s for 10.4, which fails that test. The cause was not found: the time was the same to the millisecond under three rules for lag, so those are not it.
Two debug runs on a busy host showed no gain in CPU. Find that cause first, and then measure a release build on a real disk.

## Where the CPU goes

A release build, on seven machines that share a real disk, with 670 kB a task. The shares are of holders' and workers' time together, 7.7 ms a task.

| | share | could be |
| --- | --- | --- |
| the first touch of memory, in a run of 9 s on a virtual machine | 26% | nothing, in a long run |
| TCP | 18% | 10%, without the socket to the writer's own holder |
| writes, syncs and holes | 11% | less in batches |
| waking threads | 5% | less in batches |
| AES | 6% | 4%, likewise |
| copies; checksums | 4%; 3% | half |
| the tasks' own hashing | 3% | |

**The roofline.** For 750 kB, a machine sends and receives 1.3 times that, so a link of 300 MB/s carries 308 tasks a second, and it writes 2.3 times that. At the rates in this profile, about 8 GB/s for AES and 3 GB/s for each end of TCP,
the pieces cost 0.9 ms. With two checksums, the parity and the task's hashing that is about 1.3 ms, or 5 million cycles. We spend about four times that.
So copies and second checksums are not the lever that they seemed: together they are 7%. What stands in the way is the cost of each request, and the whole copy's trip through loopback.
A plain Unix socket or shared memory for that trip should save a tenth. It was not built, since it needs a new way to prove who is at each end.
