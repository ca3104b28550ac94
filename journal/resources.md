# Memory, GPUs and labels

**Problem.** Slots were the only resource. A lab could not keep two large tasks apart, or give a task a GPU, and the Snakemake plugin dropped `mem_mb` in silence.
The hard part is that workers move between partitions while tasks do not, so one worker's tasks can be in several partitions' rows at once.

Only the chosen designs were built. The rivals lost by reasoning.

| question | chosen | rivals, and why not |
| --- | --- | --- |
| Where capacity is | The worker lends its memory and resources to its current session, as it lends slots. A session that drains releases what is free | *Only the worker counts, and returns what does not fit*: no snapshot adds up, and tasks bounce. *Memory as slots*: cannot express GPUs, and idles cores. *A worker with such tasks stays put*: one long GPU task strands all its cores |
| Reservations | A reservation holds its amounts at once, and its slots later | *Never reserve such tasks*: each short task with `memory_mb` would wait for a commit |
| Queues ([redesigned since](ready-queues.md)) | By priority, width, a hash of resources and labels, and the power of two of memory; smallest first within a queue | *A queue for each amount*: Snakemake computes memory from each input's size, and a dispatch walks all queues. *One queue*: a task that fits nowhere blocks the rest |
| A large task's turn | Amounts are earmarked, scarcest first, and slots stay in use | *Keep the whole worker*, as for a wide task: a backlog for two GPUs would idle all other cores |
| Across partitions | A want says how long it has waited. Other partitions earmark for the oldest, and send the worker when the amounts are free | *An earmarked worker may not move*: its free slots could not follow other partitions' backlogs |
| More memory | Doubling up to `max_memory_mb`, at no retry | *Memory times the attempt's number*: a lost worker or an ordinary failure would raise it too |
| An unknown resource | It must be `gpu`, or on some worker at submission | *A closed list*: no licences. *Any name*: a misspelt one waits for ever |
| The limit | A delegated cgroup, or else sampling by the keeper. Cheap sums come from `status`, and `smaps_rollup` is read only when the cheap sum is a new peak | *`RLIMIT_AS`*: is per process, and breaks CUDA and the JVM. *Summed resident sizes*: kills a program for forking |
| Snakemake's own guess of 1,000 MB | Not passed on | It would kill rules that have never stated their memory |

## Figures

Simulated time, three workers of 16 slots (`stories/needs.rs`), before the settling time described below:

| | at best | 1 partition | 6 partitions |
| --- | --- | --- | --- |
| 24 tasks of 1 s on two GPUs, beside the next job | 12 s | 12.1 s | 13.2 s |
| 460 tasks of 1 s on the other slots | 10 s | 10.1 s | 10.7 s |
| 600 tasks of 50 to 650 MB, bound by memory | 35 s | 39.3 s | 39.4 s |
| a task that needs all of a worker's memory, among 3,000 small ones | | 0.8 s | 2.5 s |
| one that also needs all its GPUs and slots | | 4.3 s | 10.8 s |

Real time, two runs each, with a debug build at a load above 500, so only large differences count. Two workers had 8 slots, 8 GB and 8 GPUs each:

| | no needs | 100 MB | other |
| --- | --- | --- | --- |
| 500 times `true` | 3.1, 1.9 s | 2.9, 2.8 s | with a GPU: 4.0, 2.1 s |
| 10,000 empty `sim` tasks | 7.0, 5.2 s | 5.3, 4.0 s | of 1 to 1,500 MB: 24.6, 15.5 s |

The last job fills the memory, which probably leaves no room for reserves. That was not profiled. The night was not timed for this change alone.

## What went wrong

- **A worker went round for ever.** At first a worker was sent to a rival in the entry that opened its session. Seed 277 of the first 300 with `--needs` made 5,800 moves and started nothing.
  Its sessions held only 347 of 1,000 MB: the rest was released a moment later, and so stayed one move behind. A worker now stays 50 ms first, with the rival's amounts earmarked.

## Not tested

- The cgroup path has no test in the tree. It was run once, in a virtual machine with Linux 6.1 and `--cgroup`: a kill, a child's kill under a shell that would have exited with 0, two doublings, and no cgroup left behind. Delegation by systemd was not run.
- No real GPU was at hand. Discovery is tested against a mock of `nvidia-smi -L`.

## The rules in detail

In `attempts`, a program's peak memory is the larger of two figures: the highest sum that the watchdog saw, and the highest resident size of one process, if that is above the keeper's own.
A function's figures are those of its interpreter and of the children that it waited for. The watchdog looks as often as every 10 ms when a task is near its limit.
