# restart-of-stores-loses-live-workers

If all stores restart at once under thousands of workers, and both sides are short of CPU time, tasks of live workers run again.

**Who found it.** A model that put the cluster under stress.

**How it showed.** [Its script](../../../checks/known/stress/restart-of-stores-loses-live-workers) has the steps. With everything on four cores 9,927 tasks ran again, and none with the same slots on 40 workers.
Another script gave the stores and the workers four cores each, at a high priority on a machine with a load of 150: 1,936 tasks ran again, and the stores accepted 18,000 to 24,000 connections after each restart. Each figure is of one run.

**Likely cause.** Each worker opens up to seven connections at once, and the handshakes outlast its session.

**Not fixed.** [Eight quiet cores survive it](../../without-partition-0.md). Most reruns come of sessions that a leader ends while their workers still wait to shake hands.

**Tried, and undone.** In [this change](../../spikes/ticks-after-a-cold-start.patch), for a minute after a partition's cold start only one tick of five counts while 32 or more handshakes are under way at its leader's store, and [as many have just succeeded](../idle-connections-delay-reassignment.md).
A dead worker's tasks could then wait five times as long, which breaks the promise of 10 s. And release builds showed no gain. The figures are from before that second condition.

| tasks that ran again, with other programs on the same four cores | before | after |
| --- | --- | --- |
| debug builds in turn, at a load of over 400 on 32 cores | 21,184 | 157, 0 |
| debug builds, at a load of about 200 | 1,064 | 0 |
| release builds, at different times and loads | 5,703 | 8,301, 10,603, 0 |

The two bad runs with the change had no control and were not traced. A worker gives up its held tasks after 15 s without an answer, which may be their cause.
Nothing prevents the storm itself, and a program still ends after 4.7 s without a renewal.
