# The submitter stays just ahead of the workers

**Problem.** Tasks that are saved long before they can run only cost the stores memory and checkpoints. But a submitter that holds back must starve no slot, and must not
end up waiting for tasks that it has not sent.

**Choice.** `run` holds back only while plenty of tasks are ready *and* the job is seen to advance. `submit` never waits for workers. That rests on reasoning.

**What failed.** Runs on few cores had tasks waiting for 18 to 38 s. The submitter held back only while the number of ready tasks *fell*, and took 300 ms without a fall for a stall.
But that number rises by itself, as each task that ends releases several. It then sent all it could for 3 s, and those tasks were packed into every patch and checkpoint
until their turn came. It now asks whether tasks are *ending* (`31fcb24`). That was timed only [together with other changes](store-cost.md).

**A wrong guess.** We meant to pace an unpaced night by its commits' latency too, to keep fewer tasks in the cache. But a paced night is the dearer one, at 80 µs of store CPU a task against 53 on 8 cores,
since its batches are small.

Staying just ahead is also what lets the submitter [give less to slow partitions](sparing.md).

## An allowance of unfinished tasks

**Problem.** The night's slowest hundredth of tasks waited 12 to 15 s, and up to 1.6M tasks were unfinished. A trace showed why the rule above did not hold the submitter back. While the stores are the limit,
the median partition has *no* ready task: 60,000 are leased, and their reports wait. When all slots are leased at last, each ready task has a whole sample behind it.

**Options.**

1. *Hold the unfinished tasks to 2 s of ends, whatever else is seen.* A spike did so, and opened after 3 s without an end, which slowed `shuffled` by a fifth. By Little's law it also starves any graph whose tasks stay for over 2 s.
2. *The same, but only while some task is ready.* By the trace it would hardly hold.
3. *The same, while a few tasks are ready, or while many short ones run and the partition answers late.* Chosen. Lateness is measured against the quickest answer, and ends as soon as the stores have time.
   The submitter counts its own unfinished tasks, since a backlog's count has those of jobs that may never run.

**Measured** with a switch in one build, on 12 cores beside builds, in memory. That build had a fixed 45 or 50 ms for lateness, no test for short tasks, and for the nights a least allowance of 100,000. Rates swung twofold with the builds.

| without, with | thousand tasks/s | store µs | p99 wait, s |
| --- | --- | --- | --- |
| night, 2M | 79, 160 | 81, 43 | 12.6, 0.46 |
| night, 1.5M | 50, 44 | 71, 56 | 14.7, 0.66 |
| `dependent`, 1M | 360, 376 | 15, 15 | 0.15, 0.15 |
| `chain`, 500,000, 200 deep | 265, 256 | 18, 19 | 0.006, 0.010 |
| `by-stage`, 600,000 | 83, 81 | 79, 82 | 3.0, 3.9 |
| night, 300,000, on 50 workers | 24, 26 | 226, 254 | 6.8, 7.3 |

**On a quiet machine** the gain is smaller, since a night of 2M floods less there. `977bb65` took turns with a build that had the allowance, [steadier leaders](load-moves-no-leader.md) and new ready queues, as in [the beat](beat.md).

| | thousand tasks/s | store µs | p99 wait, s | memory, bytes |
| --- | --- | --- | --- | --- |
| before | 201, 208, 260 | 89, 72, 60 | 2.1, 2.1, 1.5 | 1,322, 1,315, 1,327 |
| after | 247, 247, 228 | 63, 64, 64 | 0.66, 0.66, 0.75 | 1,200, 1,208, 1,185 |

The rates and the CPU lie within the old range, so only the wait and the memory are firm gains.

**A trickle of ends.** An independent check put 100,000 tasks that run one to a worker before 50,000 that need only a slot. `run` held back behind the first, and 124 of 128 slots idled. `977bb65` did so too, but later in the file.
A backlog now counts as worked off only at 1,000 ends a second, unless 500,000 tasks are unfinished. Beyond either number the slots still idle: the cure is a backlog that tells of idle slots.

**What remains.** About 200,000 tasks are on their way before the first answers come, so a small job is not held at all. A shuffled file is saved almost whole before anything can run, and its p99 stays at 8 to 23 s.
