# The recorded check at `ae769f58`

A model that had written none of the code recorded what clients sent and got back, on a release build, while nodes failed. This is the first record since the fixes of format 15 and the work on the bytes.

**Method.** It ran a copy of [the histories](../../checks/histories/README.md), in which each machine has a host name of its own. It added machines with a holder and a worker, and writers that share batches.
Holders were paused, slowed, cut off, wiped, rotted, rolled back, drained, removed and added, singly, in pairs and by zone, and lost power. The checker caught all eight planted lies.

| | |
| --- | --- |
| clusters | 10, with 0, 2, 3, 4 and 7 zones, on ext4 and XFS |
| calls | 969,632, and 49,496 large writes and 35,679 large reads |
| tasks | 2,379,200 of nights, and 92 jobs of true bytes or programs |
| faults | 151, of which 42 are restarts of a rolling upgrade from `e2210dd9` |
| promises judged; broken in the record | 92; none |

**It found no loss and no wrong answer.** In an aimed trial, [stalled holders reran a sound worker's programs](../bugs/unequal-machines-are-called-slow.md). It also found that [many zones left holders empty](../bugs/many-zones-leave-holders-empty.md).

**What it does not show.** The machine had a load of 150 to 390, so only 400 to 3,000 tasks a second were offered, and time limits were hardly judged. Full holders, unsafe recovery and formats before 14 were not tried.
Six runs passed whole, and these four did not:

| seed | why |
| --- | --- |
| 19101, 19102 | For a minute, another model had overwritten the Python package that they used. Functions failed then, so the checks of their results are left out |
| 19102, 19104 | The harness ran `node remove` with a name that two holders had, and was rightly asked for an id |
| 19103 | The harness kept the old package after `upgrade`, and was rightly refused. Its repeat, 19107, passed |
