# A job costs a row where it has no tasks

**Problem.** Every job had a whole part, with all its tables, on every partition, and each freeze copied all parts. And a part's tasks were an array
by number, so one task with the highest number cost a list of 32 MB, and a task alone on its page cost 6.6 kB.

**Options for empty parts.**

1. *Announce a job only where it has tasks.* But a job ends when all its partitions have reported, and a partition tells a removed job from a new one by its announcement.
2. *Keep a small row until the job has rows there.* Chosen. A part that is made only to be stopped, retried or closed shrinks again once it has reported.

Parts that do have rows are now shared whole between images until they change, so a freeze copies one pointer for each.

**Options for task numbers.**

1. *Refuse numbers that are far ahead.* But chunks arrive in any order, and a record from another partition may name any task, and cannot be refused.
2. *A tree instead of the array.* Every access to a task would search, and the night makes many for each task.
3. *A tree for the first sixteen rows of each page, which then move into the array.* Chosen. The rows are at most four times the tasks, and a job of one task has one row.

**Measured** with 40,000 empty, finished jobs, on a busy machine, one run each.

| | memory of a store | checkpoints | slowest call, with a query a second |
| --- | --- | --- | --- |
| before | 1,653 MiB | 190 MiB | 80 ms; 450 in an earlier run |
| after | 272 MiB | 6 MiB | 53 ms |

**Parts with a few tasks** still cost about 5 kB each, and wrote some twenty headings into every checkpoint. Tasks in separate groups go to
separate partitions, so a job of 20 tasks may have 16 such parts.

1. *Leave out empty tables, and trim their vectors.* Simple, but most of the memory is in the seven tables that have a row.
2. *Move ended parts to a table of their own.* The smallest, but every reader of a part would need a second path, and one that was missed would give wrong answers.
3. *Fold the part in place.* Chosen. A part of up to 64 tasks that has ended becomes one packed page, which a checkpoint keeps and a reader unfolds without knowing.
   Its progress stays readable, so the sums of each second and the operator's query unfold nothing.

Measured with 16 work partitions on a very busy machine, one run each, not release builds. An idle store has 150 MiB.

| jobs | memory of a store, before and after | checkpoints |
| --- | --- | --- |
| 40,000 of one task | 464 and 338 MiB | 31 and 20 MiB |
| 40,000 of one task, cancelled | 376 and 366 MiB | 28 and 19 MiB |
| 40,000 of 20 tasks | 3,009 and 850 MiB | 458 and 266 MiB |

**What remains.** A freeze still copies a pointer for each part. A lookup by `id` or `worker` across all jobs unfolds every part, until a sweep passes.
The map partition keeps a report from each partition of a job that was stopped, until its removal.
