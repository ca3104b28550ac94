# The last bad and sick nights of format 15

**The questions**, written before the runs. One machine cannot answer them, since it carries neither a thousand nodes nor 40,000 tasks of 75 kB a second.

1. [The bad night of seed 12](bad-and-sick-nights.md) stalled for 40 s. Does the store with the slow disk now keep up, and does the night meet its targets?
2. Does the sick night now end, and in time? What do sick workers still keep, and for how long?
3. Does the final build do the same on new seeds?
4. On sixteen stores, is the final build as fast as `e2210dd9`?

**Method.** It is [that of the earlier nights](bad-and-sick-nights.md), on three borrowed clusters, each with two such sets of machines side by side. *Before* is `da5e6f05`, and *final* is `e56ae334`, both with the profile `release`.
**Each scene ran once, and none for ten minutes.** No calm night ran, so "late" again counts from the pace plus 2.5 s. Every night that ended was verified, and its recorded calls showed no lost, stale or doubled effect.

## The bad night

| | must | before, seed 12 | before, seed 9051 | final, seed 6673 |
| --- | --- | --- | --- | --- |
| length; tasks a second; share of the capacity | 600 s; 80% | 300 s; 40,300; 75% | 300 s; 35,800; 80% | 240 s; 48,500; 80% |
| its end | 25% late | 363.9 s, or 20% | 336.0 s, or 11% | 288.0 s, or 19% |
| a partition's longest stall | 2 s | **2.01 s** | **3.9 s** | **2.5 s** |
| reruns on live workers; failed tasks | none | none | none | none |
| a dead worker's tasks were given up within | 10 s | 6.8 s | **11.0 s** | 6.7 s |
| sound machines that `status` named | | 4 | none | none |

**The slow store now keeps up.** With seed 12 it received at most 169 MB/s, as did the other store with all partitions, and was sent no checkpoint. Two of the four named holders were on a machine that lost two thirds of its cores to its hypervisor.

**Every night missed the 2 s, and none of these causes is fixed.** Each stall came while a partition had three of its five replicas, so that every commit and vote needed the slow disk.

| seed | what the logs show |
| --- | --- |
| 12 | A leader was killed. Eleven partitions had a new one within 0.6 s. The twelfth skipped a term, and took 1.3 s more. That fits a split vote, which we did not prove |
| 9051 | The zone was cut off while an emptied store was still catching up. A second of the three stores had a disk that was really saturated, and a new leader's first commit took up to 2.4 s. Two of the slowest partitions then changed leaders again. Leases count logged ticks, which probably explains the 11 s |
| 6673 | The slow store had won an election, and handed over. The new leader stepped down 2.2 s later, and the slow store won again after 1.4 s. That fits [a leader that steps down for a late follower](../bad-night-on-machines.md#not-done), though no other could do better |

With seed 12 the rate fell to between 20,000 and 28,000 a second while majorities needed the slow disk, though most stores were half idle. Submitters hold back once most partitions answer 40 ms late, which is the likely cause. We did not try another threshold.

## The sick night

All lasted 90 s. The earlier nights' seed was not recorded, so we could not replay it. *Between* is the first form of [the fix](../bugs/deaf-worker-keeps-taking-tasks.md), without its limit on a stuck exchange.

| | must | before, seed 12 | before, seed 4127 | between, seed 4127 | final, seed 3319 |
| --- | --- | --- | --- | --- | --- |
| tasks a second | 80% | 35,800 | 35,800 | 35,800, with the capacity not measured | 51,400 |
| its end | 25% late | 94.9 s, or 2.6% | **130.3 s, or 41%** | 95.2 s, or 2.9% | 98.9 s, or 6.9% |
| a partition's longest stall | | 0.6 s | 1.2 s | 0.5 s | 1.1 s |
| failed tasks; reruns on sound workers | none | none | none | none | none |
| reruns on sick workers | | 275 | 899 | 292 | 575 |
| machines that `status` named: of ten sick ones; sound ones | all | 10; 0 | 10; 0 | 10; 0 | 10; 0 |

The miss came from one worker behind a port that drops large packets. **The third column does not show the fix**: there both such workers lost their first sessions, and took no task again. Most of them do, probably since their handshakes are dropped too.
So we gave all ten sick machines that port, and then raised its limit from 1,500 bytes to 4,000, by `SMALL_PACKET` in `bench/bad_night/hosts.py`. These had seed 4127 and 35,800 tasks a second. Each column of 4,000 bytes ran on other machines.

| ten such ports | between, 1,500 bytes | before, 4,000 | between, 4,000 | final, 4,000 |
| --- | --- | --- | --- | --- |
| its end | 93.5 s | **never**: 3 tasks were left after 289 s | **never**: two sessions still had 115 leases after 258 s | **133.6 s, or 44% late** |
| attempts that were lost with a sick worker's session | 234 | 2,514 | 542 | 1,361 |
| the longest that one was kept | 10 s | 79 s | 33 s | 47 s |
| reruns on sound workers | **63** | not counted | not counted | none |
| sound machines that `status` named | none | not counted | not counted | 1 |

So the final build ends that night, in one run, but not in time. A tail of 41 s would be 7% of ten minutes.

- The three tasks that were left hung on one that went to the same sick worker at least four times in a row. Each time "an input was out of reach", which makes a task wait for that input's partition, but need not refer it to another node. **That is not fixed.**
- The 63 reruns were of one worker, which could not renew its leases for 4.7 s after it was given 63 tasks at once, programs among them. Its machine had no idle time, and lost about 40% of its cores to its hypervisor.

## Sixteen stores

Sixteen stores, sixteen machines with 2,000 workers of 64 slots, and four submitters had 4 cores each. They ran 10M tasks as four jobs, while the last nights ran on other machines. Each pair had a new seed and fresh clusters, and `e2210dd9` went first.

| `e2210dd9`; final | seconds | thousand tasks a second | ratio | the query's median, s |
| --- | --- | --- | --- | --- |
| | 36.4; 30.1 | 275; 333 | 1.21 | 0.72; 0.61 |
| | 33.4; 32.8 | 300; 305 | 1.02 | 0.71; 0.53 |
| | 32.6; 29.8 | 307; 336 | 1.09 | 0.51; 0.63 |

Every run was verified, with no rerun and no election, and all 194 answers to the operator's query were right. Of the tasks 24% crossed partitions.
The first run touched its memory for the first time, which may inflate the first ratio. The runs are shorter than a quoted figure should be, and `ddf19c2d` did not run.
