# A cluster has spare partitions, and a job uses only as many as it needs

**Problem.** The number of partitions is fixed at the bootstrap, so a cluster of three stores could not grow into sixteen. But each partition that has work logs its own entries.
A night of 100,000 tasks, paced at 5,000 a second on three stores, cost 178 µs of store CPU a task on 4 partitions, 348 on 16, and 514 on 64.

## The cluster

Only the last option was built.

1. *Add partitions later.* A new one needs [a safe birth](membership.md) on empty disks.
2. *Each job takes 16 of the 64.* Four jobs side by side would use them all. And a directory that spreads over 64 would have most of its names where its writers are not.
3. *Only two partitions for each store are in use, and at least 16.* Chosen. A grown cluster then works like one that began at its size. The planner balances the partitions in use and the spare ones apart.

No stored field is new: the count at the bootstrap was already in the map. Named mailboxes stay on those first partitions. A local cluster gets no spares, since it cannot gain machines.

In one trial, a cluster grew from three stores to twelve. Its verified jobs used 16 partitions before and 24 afterwards, of which each store led between one and three.
What the 48 spare partitions cost at rest was not measured. A query still visits them.

## The job

Each pinned block says which partitions it uses, so a resumed submission places its tasks alike.

- A small job gets one partition for eight tasks, and at least three.
- A paced job, or one that its workers hold back, gets one for 7,500 tasks a second, and as many from each store. Long lines count as several tasks.
- Since then, a job of programs or of large files has its rate [bounded by its lines](passing.md).
- A job whose rate is unknown gets all. To begin narrow and widen would cost every fast job its first second.

**Measured** with release builds side by side, one run each, on three stores and at a load of 200 to 300 on 32 cores. The figures are µs of store CPU a task.

| | before | after |
| --- | --- | --- |
| a night of 100,000 tasks, paced at 5,000 a second | 313 | 261 |
| a night of 400,000 tasks on 24 workers, unpaced | 242 | 274 |
| `bench/waiting-jobs --jobs 1500 --tasks 30000`: as one job | 54 | 93 |
| as 1,500 jobs | 362, in 19 s | 171, in 6 s |

The single job is placed alike by both builds, so its two figures show the noise. The unpaced night gained nothing. Its stores probably answered late, which keeps a job on all partitions.
The paced night took 23.8 s against 21.4, which a quiet machine should check. As 10,000 jobs, 200,000 tasks cost 160 µs each, against 40 as one job. So the target of twice the cost is missed.
Jobs take turns task by task, so each lease still draws a job and lists it anew.

**The price.** Workers are shared evenly between the partitions that have a backlog. So beside a large job on 16 partitions, a job of 24 long tasks on three can hold a tenth of all slots, where it could hold half.
That matters only on clusters of under 250 slots. A large job uses all partitions again as soon as it sees a rival.
