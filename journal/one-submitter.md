# One submitter waited for its pins

**Problem.** On separate machines, a night as one job file ran at 224,000 to 290,000 tasks a second, where eight files gave over 400,000. The planner was blamed, since one thread places the tasks.

**A wrong guess.** That thread takes 0.4 µs a task, and the planner alone did 2.4M tasks a second on 8 cores. The limit was a round trip. A block's hash is pinned on partition 0 before its tasks are sent.
One call pinned at most 8 blocks, and the next began only when those were placed. That is 32,768 tasks for each commit, and a commit on a busy cluster takes about 100 ms.
Behind a proxy that adds a round trip of 100 ms, the old submitter did 202,000 a second on one machine.

**Choice.**

- Pins run ahead of the placing, by a *lead* of four times what was placed during the last call. A fixed, long lead would be simpler. But a pin also fixes [who is spared](sparing.md), and that advice would be seconds old on a small cluster.
- Placing has a thread of its own. It had shared one with the sending, which also copied every chunk for its call.
- A chunk is encoded once, on any core, and its tries share those bytes.
- A partition may have 2 MiB of chunks in flight. The limit had been a count that depended on the next chunk's size, so one large chunk stalled behind many small ones.

The graph's check and the placing were not divided among threads. Their order is what makes a resumed plan and an error the same each time, and they are not the night's limit.

**Measured.** `submit` of a night of 2M tasks, on 8 cores, to three stores with 32 partitions, one replica and no workers, all behind that proxy. The machine was shared, and each figure is one run.

| | tasks a second, at a load of 650 | at a load of 45 | the submitter's µs a task | its peak memory |
| --- | --- | --- | --- | --- |
| before | 145,000 | 229,000 | 4.0; 4.9 | 480 MB |
| after | 354,000 | 670,000 | 3.5; 4.0 | 780 MB |
| after, as eight files from eight submitters on the same 8 cores | 407,000 | 698,000 | 3.8; 5.3 | 2,190 MB |

That is 87% and 96% of eight submitters. It has yet to be measured on separate machines.

The planner alone, on 8 cores at a load of 45, by the `survey` example, in one run each:

| | night | `backwards` | `by-stage` | `foreign-reads` | `long-names` | `shuffled` |
| --- | --- | --- | --- | --- | --- | --- |
| million tasks a second | 1.9 | 1.3 | 0.9 | 1.5 | 1.4 | 0.6 |
| µs a task | 3.1 | 2.9 | 3.9 | 3.2 | 5.2 | 4.6 |
| of those, on its one thread | 0.35 | 0.45 | 0.64 | 0.66 | 0.58 | 1.36 |

So that thread does hold `shuffled` below a million a second.
