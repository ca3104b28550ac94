# Wide tasks run widest first, and narrow ones fill the gaps

**Problem.** With one task in twenty 2 to 64 slots wide, and a long backlog, 50 to 78% of the slots were busy. Each wide task had its slots gathered from narrow tasks, and they were scattered again when it ended.

**A toy came first:** one worker of 64 slots, no latency, 40,000 tasks. *Even* tasks take 20 to 200 ms, and *tailed* ones are log-normal from 2 ms to 3 s.

| policy | even | tailed |
| --- | --- | --- |
| the file's order | 78% | 48% |
| narrow tasks fill the slots that the next wide one does not need | 83% | 52% |
| also, any of the next 64 wide tasks that fits | 83% | 53% |
| filling, and the nearest in width of the next 4 wide tasks | 87% | 59% |
| of the next 16 | 94% | 73% |
| of the next 64 | 97% | 90% |

My guess had been that filling would do. It is the order that counts: tasks of like width must follow each other. No reserve can hold 64 wide tasks, so the partition must sort them.

**Design.**

- *A descent.* When a wide task's turn comes, the widest of its job takes that turn. Only tasks that were ready when the descent began take part, within 65,536 of the first. Otherwise each new arrival would make a worker gather again, and a pipeline would run all its widest steps before any other.
- *Gaps.* Nobody declares a task's length, so the usual backfilling is not possible. But if a wide task cannot start before another has ended, it needs only the difference of their widths kept. The rest is free for tasks of any length.
- *Reserves.* A worker's margin grows with the widths that end, a wide task that fits goes before older narrow ones, and a reserve of wide tasks gets narrow ones in proportion to its gaps.
- *Longer turns.* With fewer workers than partitions, a worker moved every 50 ms, into another partition's descent. It now stays for a second, if the asker has only long backlogs with wide tasks.

**Figures.** Simulated, over the whole job. The first two columns have syncs of up to 2 ms, and the others of up to 5 ms.

| tasks; partitions, workers | before | descents, gaps and reserves | and the rows fill gaps too | and longer turns |
| --- | --- | --- | --- | --- |
| even; 1 or 2, 4 | 77% | 93%, and 90% at 5 ms | 97% | no change |
| 0.2 to 2 s; 4, 8 | 79% | 96% | not run | not run |
| tailed; 1 to 4, 4 to 16 | 51% | 82%, and 79% at 5 ms | 84% | no change |
| even; 16, 4 | 69% | 81% | 82% | 88% |
| even; 16, 8 | not run | not run | 78% | 89% |
| tailed; 16, 4 | 49% | 59% | 57% | about 60% |

On real clusters of 16 partitions, with even tasks, release builds side by side, one run each at a load of about 100. The jobs were verified, and the share is of the whole job's time.

| workers of 64 slots; tasks | before | after |
| --- | --- | --- |
| 32; 96,000 | 76% | 92% |
| 4; 24,000 | 71% | 89% |

**What failed.**

- At first only the worker filled gaps, and the rows promoted in order. Running fillers then counted as waiting, so too few were sent. Both now call one function.
- Asking for a smaller reserve after a move, by what still waited from the last stay, ended nearly all returned tasks. It lowered 81% to 78%.
- Lending the new session no slots that an older reservation needs changed nothing.
- Putting a wide task into the reserve of the worker that would be kept for it was within two points either way.

**What remains.** Tailed tasks do not reach 90% in jobs of this size: one gathering can take 3 s. Tasks with memory, resources or labels have no descents, and nor have the tasks of different jobs.
With 19 priorities, which fix the order, 82% of the slots are busy, against 76%.

## The rules in detail

When a wide task's turn has come, the task stays first within its priority, and the worker with the most free slots is held until the task fits.
Tasks of one slot run meanwhile where they cannot delay it. The held worker may have a long task, so more workers are held in spells:
2 more from 3 to 4 s of waiting, 4 more from 6 to 8 s, 8 more from 12 to 16 s, and so on.

The slots of a wide or urgent task are also held, for up to 2 s, while the task looks up its inputs on other partitions.
