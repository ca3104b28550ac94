# The bad night and the sick night of format 15

**The questions**, written before the runs. One machine cannot answer them, since it carries neither a thousand nodes nor 20,000 tasks of 75 kB a second.

1. Does the bad night still hold on a thousand nodes, at four fifths of the capacity, after the work on the bytes?
2. Does the sick night end in time, with no failed task? Does `status` name the sick machines, and only those?
3. What causes each stall and each rerun on a live, sound worker?
4. For the second cluster: does the cut of one zone of three make live workers give tasks back?

**Method.** 1,000 nodes with a worker and a holder each shared 60 virtual machines of 4 cores. Each node had a host name and a link of its own, in namespaces. Nine stores had 8 cores each, five replicas in five zones, and `--kept-log 200M`.
*Before* is `ae769f58`, on the first cluster. *After* is `80e0925b`, on a second one. Both have the profile `release`. Unpaced, `ae769f58` made 51,300 tasks of 75 kB a second on the first and 50,400 on the second.

**Each scene ran once, and none for the full ten minutes**, which at this rate would not fit on the stores' disks. The bad night's faults thus came at least twice as often as it asks.
Only one calm night ran, of 60 s on the first cluster. It ended after 62.5 s, with no rerun and a longest stall of 0.9 s, so "late" counts from the pace plus 2.5 s.

## The bad night

| | must | before | after |
| --- | --- | --- | --- |
| length; tasks a second; share of the capacity | 600 s; 80% | 240 s; 38,400; 75% | 300 s; 40,300; 80% |
| the slow disk's store has | | half of the partitions | all of them |
| its end | 25% late | 246.3 s, or 1.6% | **380.2 s, or 26%** |
| a partition's longest stall | 2 s | 1.4 s | **39.7 s** |
| reruns on live workers | none | none | **7,540** |
| a dead worker's tasks were given up within | 10 s | 6.5 s | **37.1 s** |
| sound machines that `status` named | | 62 | none |
| verified; recorded calls that broke a promise | | yes; 0 of 1,885 | yes; 0 of 2,310 |

The seeds differ, and so do the victims. **So the two runs do not show whether the fixes made it worse.**

In the second, the slow disk fell to store 5, which is alone in its zone. The night kept its pace for 210 s, through the drain, two empty stores and the cut. But store 5 was sent its first checkpoint after 46 s, and 24 in the first 330 s.
From then on it received 370 to 480 MB/s and wrote about 115, where the other store with all partitions received 165 and wrote as much. Checkpoints are too few for that, so entries or deltas were probably sent to it repeatedly. We did not trace that.
At 210 s it was up to 3,500 entries behind, and store 3 came back empty. With one zone cut off, majorities now needed store 5. For 40 s the cluster made a tenth of its rate, and store 3 received nothing for 55 s.
It [has since been traced](../bugs/laggard-is-sent-too-much.md).

The cut stores are given up only as the pace ends, so only the second run had their repair beside work. The rate was then 18,000 to 42,000 a second, with a backlog waiting.

## One zone of three

Nine stores had three replicas, and large files three copies. A night of 45 s ran at 30,000 a second, and its only fault was the cut, after 15 s. Both ran on the second cluster, with one seed, and were verified.

| | before | after |
| --- | --- | --- |
| time at under a tenth of the rate | 9 s | 1 s |
| a partition's longest stall | 2.4 s | 1.1 s |
| reruns on live workers | 1,346 | none |
| sound machines that `status` named | 83 | none |

The reruns came from writers that [waited for one cut holder after another](../bugs/zone-cut-returns-tasks.md), and were then taken for slow machines. Both were changed, so the gain belongs to both.

## The sick night

Two nodes each had a link of 2 Mbit/s, a port that drops large packets both ways, no descriptors, a hung scratch disk and a failing one. Both runs had the same seed, and 90 s of pace.

| | must | before, at 38,400 a second | after, at 40,300 |
| --- | --- | --- | --- |
| its end | 25% late | **120.2 s, or 30%** | **never**: we gave up after 330 s, with 0.14% of the tasks left |
| failed tasks | none | none | none |
| reruns on sound workers; on sick ones | none | none; 305 | none; 624 |
| sick machines that `status` named | all | **6 of 10** | all, after 8 to 52 s |
| sound ones that it named | | **41**; the calm night had 22 | none |
| verified; recorded calls that broke a promise | | yes; 0 of 1,156 | not checked |

The rate was unharmed in both. All of the delay is a tail of tasks that sick workers kept, and so would be a smaller share of ten minutes.

| what kept them | for | then |
| --- | --- | --- |
| [a worker without descriptors](../bugs/worker-without-descriptors-keeps-taking-tasks.md) | 15 s each, all night | 47 tasks lost 15 s, where 146 had |
| a slow link, on which tasks waited for their inputs | up to 84 s | up to 32 s |
| [a port that drops large packets](../bugs/worker-keeps-leases-that-it-never-hears-of.md) | 10 s | for ever. Its fix has not run on machines |

[Bad scratch disks went unnamed](../bugs/task-without-scratch-reinstates-a-broken-worker.md) at first, but delayed nothing. The sound machines that were named were all `holder_slow`, mostly on three of the real machines.
Stores moved a leadership for slowness 11 times in the first sick night and 25 times in the calm one, and 7 times in the second sick night.

## The leads that these runs bear on

- `drain-reruns-tasks`: the first night's drain reran no task. Its links were sound, so the lead stands.
- `reassignment-took-28-seconds`: it showed again, as 37.1 s, in the night in which a partition stalled for 39.7 s. Leases are timed in a partition's ticks, so the stall is the likely cause.
- `workers-keep-stores-from-forming`: in the first sick night 2,000 nodes began 17 s before the last store, which had no slow disk. All partitions had leaders 1 s after that store listened.
