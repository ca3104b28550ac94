# A partition asks only for what its own workers will not start soon

**Problem.** `mixed` cost the stores 200 to 330 µs a task. Without its priorities the same file cost 25, and ran at 128,000 tasks a second instead of 18,000.
Its profile was flat, with sessions and sockets on top. `partition_load` showed why: about 100 of the 2,000 workers were at any partition, and the rest were on their way. A night with random priorities ran at half its rate.

[A want goes before lesser tasks everywhere](urgent-tasks.md). With 200 priorities, three things then went wrong.

1. A want is up to a tick old, and a busy partition passes a dozen priorities in that time. So every other partition always seemed more urgent.
2. The fourth want stood for the whole backlog, at the fourth priority. Whoever heard it sent all its workers.
3. A worker counted only for the slots that were free at that instant, but brought all the others within 200 ms. And fifteen partitions each met the whole want.

**Choice.** A partition counts the leases that it grants in a tick. Three times that is its *horizon*.

1. It does not ask for the priorities within its horizon, unless a wide task of theirs has a claim. So where no slot has come free for a tick, nothing has changed.
2. The want for the whole backlog has the lowest priority in it.
3. A worker counts for its share of the horizon, times the number of other partitions.

All three begin with format 14.

**Each change**, by [switches](spikes/priority-switches.patch) in one build. These are single verified runs on eight favoured cores of a machine at a load of about 250, on tmpfs.

| thousand tasks/s; store µs | `mixed`, 200,000 tasks, 2,000 workers | 150,000 narrow tasks of 201 priorities, 32 workers |
| --- | --- | --- |
| before | 20; 190 | 12.3; 206 |
| 1 alone | 49; 75 | 12.4; 210 |
| 2 alone | 47; 77 | 15.6; 177 |
| 1 and 2 | 82; 40 | 15.9; 175 |
| 2, and a third of 3 | 48; 78 | not run |
| all, with a third of 3 | 113; 31 | 16.4; 161 |
| no priorities | 128; 25 | 17.9; 65 |

The whole of 3 took `mixed` of 600,000 from 108,000 to 137,000. A horizon of six ticks gained nothing, and nor did a turnover that fades slowly, or letting a claim wait for three ticks.

**Together**, in turn, with new seeds: `mixed` of 300,000.

| | thousand tasks/s | store µs | worker µs |
| --- | --- | --- | --- |
| `ddf19c2d` | 16, 18, 14 | 232, 225, 252 | 154, 156, 158 |
| the switches off | 20, 10, 11 | 198, 326, 317 | 139, 200, 190 |
| on | 140, 75, 109 | 28, 43, 34 | 19, 28, 21 |

A night of 600,000 with random priorities went from 32,000 and 36,000 a second to 58,000 to 73,000. Tasks of up to 2 s with ten priorities kept their rate, at 96 µs against 117.

**The price.** Beside a backlog on 32 workers, in three rounds, a lone urgent task waited 5 to 8 ms on average, against 5, and one of 48 slots 103 to 110 ms, against 102 to 109.
But of 2,000 urgent tasks in one group, the last waited 357 to 449 ms, against 231 to 254.

**What remains.** With two workers to a partition, a partition often has none, and so has no horizon. Workers there still move at most ticks. On 200 workers `mixed` makes 21,000 a second, against 8,300 before and 31,000 without priorities.
