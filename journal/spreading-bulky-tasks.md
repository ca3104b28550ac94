# Tasks that move many bytes are spread over the workers

**Problem.** A task went to the fullest worker that it fits, [so that reports arrive in batches](moving-workers.md). At the customer's ratio an eighth of the slots are busy, so an eighth of the links would carry all the bytes.

**Options.** Only the last was built.

1. *Always spread.* Each of the night's small tasks would cost an exchange of its own.
2. *Spread while a partition's rate is low.* The full night has the high rate and the bytes at once.
3. *Spread by each task's own bytes.* A program's outputs are not known before it has run.
4. *Spread a job whose tasks have moved over 64 KiB on average.* A job of small files takes the same path as before, and pays for one sum and one comparison a task.

Workers moved only when slots were short, so a partition with one worker would have kept all its bytes on one link. Such a partition now tells two others its load at each tick, and a much lighter one sends it a worker.
A standing want was rejected by reasoning: it would have put off the partition's real wants until the next tick.

| simulated chains, with 12% of the slots busy | the busiest worker's tasks, as a multiple of the mean: packed | spread |
| --- | --- | --- |
| 8 workers, 1 partition | 8.0 | 1.24 |
| 8 workers, 3 partitions | 2.9 | 1.37 |
| 16 workers, 4 partitions | 4.3 | 1.13 |

The first try divided the bytes written by the tasks *begun*, so a job just above the bound stayed packed for half its run: 4.4, 2.0 and 2.6.

**What remains.** A job's first tasks are packed, until one has ended or has large inputs. With about as many workers as partitions, the workers' loads are as uneven as the partitions'.
Workers are counted, not machines.
