# Load moves no leader

This changes [when leadership leaves a slow store](slow-stores.md), and [what counts as starved](overload.md).

**Problem.** With no fault, busy stores passed their leaderships round. A night of 2M tasks on 12 shared cores had 22 attempts: 17 for starvation, and 5 for slowness. A night of 1M
on 8 cores, in a development build, had 28, and 64 tasks ran again.

**Causes.**

- Each store judged its own CPU against fixed thresholds. Three stores that share a machine sit near those thresholds together, so by chance one was *starved* while another had *enough*.
- The threads of queries have a low priority, and their waits counted as starvation.
- A busy store's pings wait behind its own clients. Delays of 150 to 1,000 ms passed for a slow link.

**Options.** Only the third was built.

1. *Higher thresholds.* Some load sits at any threshold.
2. *Subtract the replica thread's own work from each delay.* The socket threads queue work too, and the replicas cannot see that.
3. *Send the measure, and compare.* A store tells its *crowding*: how long its socket, replica and writer threads wait for each second that they run, times the share of the cores that other programs use.
   A leader gives way if its least crowding of late is over three times the follower's worst, plus one. While any of those threads has work half of the time, and the store is not that much more crowded, a second of delay is excused.

**Measured.** `tablestack bench --tasks 2000000` on 12 cores each, side by side, beside builds: 22 attempts before, and none after. The stores took 89 and 81 µs a task, and the rates were 67,000 and 79,000 a second.
That is one pair on a noisy machine, so only the count is firm.

**The price.** A store whose threads are busy keeps its leaderships over a disk or link that adds less than a second. A stuck disk still loses them.

**What remains.** Under a load of 50 to 200, `shuffled` of 1M still has elections, and the operator's query fails, as it did before. [Threads for peers](beat.md) did not cure that.
Beside eight spinners, under a load of 200, a store had made three hand-overs after 10 s, the first after 3 s. The old rules made five within 2 s, and 18 others that had no fault behind them.

[A store with next to no CPU](bugs/starved-store-reruns-tasks.md) still needs time of its own to hand over. Time that a hypervisor withholds is not counted.

After [links had moved to the replica threads](own-links.md), one trial of a development build with no fault, beside two others on a busy machine, still had three hand-overs for slowness. The first came in its fourth second. The cause was not traced.
