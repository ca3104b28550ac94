# A partition gives its next free slot to a more urgent task elsewhere

> A partition whose slots come free often [now asks for less](many-priorities.md).

**Problem.** Sixteen slots ran a backlog of tasks of 1 s at priority 0. Sixteen tasks of priority 100 then waited for up to 29 s in one run, while 318 of the others started.
In another run 9 of the 16 started within 2 s. Priority was exact only within a partition, for four reasons:

- A partition gave out its free slots first, and looked at other partitions' wants afterwards. So the workers that it sent on were always full.
- It answered wants in the order of their arrival, so an urgent want queued behind fifteen ordinary ones.
- A worker could not be sent on before it had started something.
- One want stood for all of a partition's queues, with the highest priority, the narrowest width and the sum of all tasks.

**Options.** Only the last was built.

1. *Send busy workers to the urgent partition, and more of them.* The slot that comes free first is still on another worker, unless all workers go.
2. *Move the task to the slot.* Tasks never move: their mail and their followers' counts are addressed to their partition.
3. *Look at the wants before each slot is given out.* The worker that has the free slot is sent on. Chosen.

Each priority now has a want of its own, which counts only its own tasks. In a cluster of over 17 partitions, a want that is above another partition's goes to all, and not to 16 in turn.

**Wide tasks.** Slots come free one by one, so a worker with some free slots is sent on too, and the asker keeps it. If every such worker were sent, each slot in the cluster would take a detour
for as long as the wide task waits. So the want says how many free slots the asker has gathered, and only a worker with more is sent. That can bet on the wrong worker: one whose other tasks run for hours.
Holding every worker's slots would never lose, and would idle the cluster.

| the longest wait of the urgent tasks; a shared machine, at a load of about 100 | before | after |
| --- | --- | --- |
| 16 of one slot | 6.6 s, while 97 others started | 0.3 to 1.4 s in five runs. In four of them, at most one other was leased meanwhile; in the slowest, 18 started |
| 4 of a whole worker, one run | 1.8 s, while 20 others started | 0.6 s, while 7 started |

The other tasks end in waves, so up to a second of each wait is for the first free slot.

**Workers that only travelled.** At first the worker left at once, with all its free slots, for a want of one. With several priorities some want was always above the next task, so workers
went from partition to partition and started nothing. Now the want gets its slots, tasks here take the rest, and the worker leaves when the dispatch is over.
Holding slots for *every* higher want was rejected by reasoning: fifteen wants of ten tasks each would again fill a worker that can serve only one of them.

| 300 chains of 30 tasks on 16 partitions; simulated, with syncs of up to 10 ms | one priority | 19, before | 19, after |
| --- | --- | --- | --- |
| 8 workers of 64 slots | 6.3 s | 36.8 s, 20,110 moves | 6.7 s, 3,178 moves |
| 12 workers | 5.7 s | 30.4 s | 6.2 s |

On a real cluster of 16 workers, at a load of over 100 and side by side, the job took 7.8 and 7.9 s before, and 4.7 and 4.7 s after. With one priority it took 4.6 to 5.1 s.
A backlog with 19 priorities kept 91% of the slots busy, before and after.

The simulator's check of idle slots had missed this, since each worker did start a task now and then. It now also checks that no task waits for 1.5 s while there are slots for all.
With 16 workers and quick disks the simulator showed nothing: each partition kept its worker, so none ever asked.

**What remains.** A want is repeated at each tick, and a partition that has sent enough workers for it forgets it until then. A slot that comes free in that 100 ms, or before the want has arrived, can go to a lesser task.
