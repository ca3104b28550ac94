# A partition asks its nearest neighbours for workers first

> Since then, on separate machines, workers [never settled](separate-machines.md) while every partition had a backlog. Now only two of those that are asked even out their shares at a time.

**Problem.** A night of 200,000 tasks on [100 stores](thousand-nodes.md) cost about 1,000 µs of store CPU a task, paced at 200 tasks a second a partition, and the machine opened 59,000 connections.
A partition that lacked one slot asked sixteen others, ever different ones, and each sent a whole worker.

**Choice** (`e86956e`). A new shortage goes to the
nearest partitions, as many as its size calls for, and only one that lasts goes round. One run of each, at a load of 30 to 45; other changes lie between the two commits.

| | a worker's connections, median | worker µs a task | ready to started at p99, ms | store µs a task |
| --- | --- | --- | --- | --- |
| sixteen at a time, in turn (`0b53e70`) | 8, its limit | 348 | 229 | 1,098 |
| the nearest few first (`a75f3d2`) | 3 | 146 | 78 | 1,030 |

**A wrong guess.** We had expected the stores' cost to fall by the 40% that handshakes took in an earlier profile. It hardly did. At this rate an entry holds about two tasks,
and what is left is probably the cost of an entry, three syncs and all. Waiting to fill entries is untried.
