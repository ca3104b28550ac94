# The recorded checks before release 0.3

Models that had written none of the code recorded what clients sent and got back, on release builds, while nodes failed.

**Method.** They added scenarios to [the histories](../../checks/histories/README.md), with a network namespace for each machine. A further judge holds a call that has given up to the manual's word that it comes before whatever its caller does next. The usual judge cannot see that.
Wall clocks were shifted, and syncs slowed, by a preloaded library. `faketime` does not serve, since it also upsets the keepers' timers, and that voided one run.

## `da5e6f05`, before the last fixes

| | |
| --- | --- |
| clusters | 23, with the seeds 9101 to 9124 |
| calls | 1,755,542 |
| tasks | 7,150,400 of nights, with two jobs of over a million, and 9,495 runs of functions and programs |
| rate | at best 4,100 tasks a second on average and 17,400 at the peak, on ten cores of a machine with a load of 70 to 320 |
| faults | 273: kills, pauses, cuts, power cuts, two zones destroyed, full holders, lossy links, slow syncs, leaping wall clocks, and a rolling upgrade from `e2210dd9` |
| promises judged | about 180, each by its main clause |
| planted lies | 100 caught. For 29 more, the chosen record lacked the calls |

The record had 485 [looks that missed a change whose caller had given up](../bugs/look-misses-a-given-up-change.md), in 13 clusters. Reading the code gave [a loss after a step of the clocks](../bugs/late-put-after-a-clock-step.md).
`restart-before-excuse` showed twice. Seed 9109 failed, partly by a mistake of its scenario, and had a reassignment of 12.2 s on slow disks. Nothing else was lost or wrong.

No upload had to wait for room, no packet was reordered, and no monotonic clock leapt. S3 and unsafe recovery were left out.
