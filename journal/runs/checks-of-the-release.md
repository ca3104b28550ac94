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

## `e56ae334`, after them

Another model repeated that on new seeds, and added a judge that shares no code with the others.

| | |
| --- | --- |
| clusters | 14, with seeds from 9500 to 9520. Two more were stopped unjudged, for lack of memory |
| calls | 1,269,544 |
| tasks | 4,576,000 of nights, and 4,686 runs of functions and programs |
| rate | 500 to 3,700 tasks a second on average, and 20,400 at the peak, on sixteen cores of an overloaded machine |
| faults | 187, with a rolling upgrade from `e2210dd9` after a restore of its backup |
| promises judged | 78 by the usual judge |
| planted lies | 168 caught, and none missed. For 27 more, the records lacked the calls |

**No judge found a loss or a wrong answer**, and no look missed a change. Thirteen clusters passed. In seed 9500 a worker of `e2210dd9` panicked as it left, by [a bug that the new build had too](../bugs/leaving-thread-kills-anothers-function.md). The upgrade and the restore held.
One copy of a growing log by `sendfile` got `ESTALE` beside faults. The manual allows that, but `e2210dd9`'s promised otherwise. Most data lay on tmpfs.

**Four small changes of Rust and the last ones of Python came later**, and no record has them: that bug's fix, [the hidden keeper](../bugs/hidden-keeper-is-missed.md), the error of a full mailbox, and the mark of the cluster's folder.

## The scripts of earlier bugs

They ran on `e56ae334`, at loads of up to 1,400. Those that lacked a library or an old build then, or missed a time or their set-up, ran once more, on that build or on `6f69d696`, and the heavy ones on quieter cores. Five heavy ones ran only then.

| scripts | right at once | right then | the others |
| --- | --- | --- | --- |
| 168, of `e2210dd9` | 137 | 27 | Two are known issues. [`resize-crowds-one-zone` miscounts](../open-work.md#the-scripts), and the set-up of `deleted-empty-object-becomes-a-folder` waits for requests that are no longer sent |
| 225, earlier | 203 | 8 | Six are known issues. `close-moves-the-time-of-modification` and `tasks-that-fit-in-turn-fill-the-scratch` show what `e2210dd9`'s manual says. Three lacked a workflow engine. Three set-ups meet a refusal or an error that the changelog has |

Of those that were right only then, four had shown their bug under the load: `folder-for-each-sample-stops-the-cluster`, `busy-collector-collapses-a-large-job`, `million-reads-never-start` and `unreachable-holders-count-as-copies`. The last had met a silent store. We ran no control at that load.

Of 54 known issues, 46 showed at once. Two more did once a script's set-up and our environment were mended. These six depend on timing, and did not show in that run: `preempted-reader-may-see-padding`, `large-assignments-livelock-a-thin-link`, `sound-worker-rests-after-stalls`, `tree-put-fails-under-pauses`, `shuffled-job-stalls-stores-short-of-memory` and `restart-of-stores-loses-live-workers`.

## Installing

In a fresh clone of `864a7c72`, the README's first command ran, and `scripts/wheel` built a wheel. The first command ran again at `966b418a`.
Outside the checkout, the demo, the README's pipeline and a Python function ran from that wheel, and from a git URL of `966b418a`. pip 23.0 takes `git+file://localhost/PATH`, but not `git+file:///PATH`.
The audit passed, with the advisories of 2027-01-01, once it left out the crates that only other systems use.
