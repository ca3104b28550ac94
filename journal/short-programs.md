# Short programs, and tasks that wait in a worker

> Since then, vacating, prefetching and the threads for transfers serve [all kinds of task](saving-without-slots.md), and vacating has a bound.

**Problem.** On eight cores with eight slots we ran 0.6 times as many `sort`s of 4 kB as `xargs`, 0.2 times as many of 750 kB, and 0.55 times as many `minimap2`s of 16 ms.
A slot was held while inputs were fetched, outputs were synced on three holders, and partition 0 was asked for the epoch. The advice was to give a worker more slots than
programs or interpreters. Then an urgent call waited 29 s behind the tasks in those slots, and a worker that came late got none of them.

## Where the time went

Milliseconds of CPU for each task, on a quiet machine, before any change. The ranges are of three runs.

| | `xargs` | we | worker | keepers | stores |
| --- | --- | --- | --- | --- | --- |
| `sort` of 4 kB | 1.3 | 3.1 to 5.4 | 0.4 to 0.5 | 0.7 to 1.6 | 1.0 to 1.4 |
| `sort` of 750 kB | 5.1 | 16.7 to 17.8 | 3.3 to 3.8 | 2.2 to 2.5 | 5.7 to 6.3 |
| `minimap2` | 16.6 | 26 to 29 | 0.8 | 1.7 to 2.2 | 3.8 to 4.0 |

**The floor**, by estimate, for the small `sort`: 1.0 ms for the program, 0.3 for the spawn that `xargs` pays too, 0.2 to write an input and remove two files, 0.1 for five round trips to
the keeper, and 0.1 at the stores. That is 1.7 ms. For 750 kB it is the program's 5 ms, and about 4 ms to pass the bytes through TLS and a socket four times and write them to disk four times.

**The wrong guess** was that cores waited for commits. Overlapping the transfers gained almost nothing by itself, since each row had another limit:

- At 750 kB the worker's one thread was full: 3.3 ms a task allows 300 a second.
- With `minimap2` seven of the eight cores were busy. The stores took a seventh of that, and the keepers and the worker a tenth.
- The small `sort` cost 3.1 ms on a fresh machine, and 4.8 ms or more in every later run. See "Folders" below.

## What changed

| change | how |
| --- | --- |
| Vacating | A program's slots go to the next task once its outputs are measured and have their memory. The rows count them until the report, so the worker asks for as many more reservations. No row or message changes: a task could already run while it was reserved. `ended_at` is the moment of vacating |
| Prefetching | The inputs of reserved programs go into the process's cache, a quarter of it at most at a time. Nothing depends on it, so it has no errors |
| Gathering | While programs wait in the reserve, reports leave every 12.5 ms, as those of long tasks do |
| Transfers | Large files of programs and functions start on four other threads, where their connections then stay |
| Keepers | Files' bytes follow their frames without being copied into them. An attempt prefers a keeper that has had time to clear its folder |
| Folders | Without a journal, ext4 passes over every inode of a group that was freed in the last minute, for each new file. A keeper's home now has the `T` attribute, so its folders go to other groups. The cause is inferred from the kernel's source, and was not seen in a profile |
| Huge pages | A keeper's allocator switched them off, and every program and interpreter inherited that |

**Figures.** Tasks a second, in three alternate runs on eight quiet cores, with three replicas, fsync and TLS. Every run's outputs had the digest of those of `xargs`.
The first four columns are of one machine, and the last two of another like it.

| | `xargs` | before | vacating and prefetching | and keepers | before, again | all changes |
| --- | --- | --- | --- | --- | --- | --- |
| `sort` of 4 kB | 1,990 to 2,067 | 1,748, 1,178, 1,074 | 1,230, 1,289, 1,232 | 1,279, 1,253, 1,289 | 1,849, 1,230, 1,582 | 1,955, 1,801, 1,841 |
| `sort` of 750 kB | 1,220 to 1,267 | 242, 271, 244 | 291, 269, 286 | 271, 284, 279 | 282, 255, 267 | 369, 401, 386 |
| `minimap2` | 437 to 468 | 262, 256, 238 | 265, 262, 281 | 236, 223, 264 | 267, 240, 255 | 277, 295, 277 |

With all changes the small `sort` takes 2.9 to 3.0 ms in every run, the large one 16 to 17, and `minimap2` 24 to 26. The change to the keepers gained nothing that these runs show.
Gathering, transfers, folders and huge pages were not measured apart. The stores' share of `minimap2` fell only from 3.7 ms to 3.2, so exchanges are not most of it.

## Tasks that wait for an interpreter

The partition sees 64 or 1,024 slots, of which only eight can run a function.

| option | verdict |
| --- | --- |
| Return what has waited long, and no more | The partition gives it to the fullest worker, which is the same one |
| Interpreters as a counted resource | Every function would take the slow path of tasks with needs, and reservations hold their amounts |
| A credit of functions in each exchange | Exact, but the pool, the wants and the balancer would all have to know a task's kind. Otherwise a worker with free slots and no credit is sent round for ever |
| **Return, and lend fewer slots** | Chosen. It is in the worker alone (`ledger/crowding.rs`), so it works in every format. The reserve and urgent tasks then work as on a small worker |

It has two timers, and both are guesses. A task waits 1.5 s, which outlasts a job's slice at the interpreters. The worker doubles what it lends every 2 s, since it cannot know whether programs wait
for its other slots. So under a backlog of long functions it takes and returns a few tasks every few seconds, and those are stranded: they are not reserved again.

## Fewer exchanges, and fewer trips to the keeper

On these virtual machines a thread that wakes costs 50 to 100 µs, whatever it does. So we counted wake-ups.

| change | how |
| --- | --- |
| One question an exchange | The exchange asks partition 0 for the epoch, for all the programs and functions that it reports. Each attempt used to ask |
| Reports wait while the reserve is deep | For up to 50 ms, and only while the programs that wait would outlast the next departure. The reserve is sized for that |
| The pace is known at once | `Pace` divided by half a second from the start. It now divides by the time in which the worker had work |
| Reserves at once | A new shortage waited two ticks for news of idle slots. From format 14 it does not, if every other partition asks for single slots itself |
| Three trips to the keeper, not five | Inputs have no answers, and travel with the request to run. Up to 64 KiB of outputs come with their sizes |
| No idle wake-ups | A keeper that waits in `read` is woken when the worker takes its answer, so it waits in `poll`. It holds its pipes' other ends, so an exit wakes it once. A program's first lines gather for 5 ms |
| The wait for a signal holds no slot | A program that handles SIGTERM, as `sort` does, is believed only after half its time again. The worker now waits for that while it saves the outputs and runs the next program |

They were built together, so each has no figure of its own. Switches of threads for each small `sort` fell from 13.6 to 7.0 in the keepers, and from 15.3 to 6.7 in the stores.

**Figures**, from `bench/programs` on eight cores of a quiet machine, in three alternate runs. *Before* behaves as `ddf19c2d`.
The new build also had the two changes of [the quiet store](quiet-store.md) that were then dropped.

| tasks a second; `xargs` beside it | before | after | times `xargs` | must reach |
| --- | --- | --- | --- | --- |
| `sort` of 4 kB | 1,350, 1,500, 1,686; 1,823 to 1,944 | 1,612, 1,880, 2,049; 1,415 to 1,675 | 0.69 to 0.92, then 1.14 to 1.22 | 1 |
| `minimap2` | 240, 256, 211; 323 to 423 | 205, 221, 219; 305 to 322 | 0.57 to 0.65, then 0.67 to 0.70 | **0.85** |
| `sort` of 750 kB | 206, 229, 209; 1,011 to 1,132 | 413, 376, 357; 995 to 1,227 | 0.19 to 0.21, then 0.33 to 0.36 | **0.45** |
| `sort` of 10 MB | 20, 21, 19; 76 to 100 | 35, 32, 29; 79 to 103 | 0.21 to 0.26, then 0.34 to 0.36 | |
| the shape `programs`, 4,000 tasks | 917, 1,022, 1,103 | 1,369, 1,228, 1,295 | | |

The host was slower during the new build's runs, as `xargs` shows. Against the other runs of `xargs`, the small `sort` makes 0.83 to 1.12, and **`minimap2` has gained nothing**.
The small `sort` takes 2.9 to 3.3 ms of CPU, which is 1.25 to 1.5 more than under `xargs`.

**A wrong guess** was that a keeper slows `minimap2`. It has the same page faults and switches there as in a shell, and takes from 17 to 24 ms under `xargs` too.

## A night of programs

`generate programs` writes pipelines of `seq`, `split`, `sort` and `comm`. `verify --run-programs` learns the right outputs by running the programs itself, with none of the worker's code.
A model of those commands would have been faster, but would verify no other job. It is a flag because it runs a file's commands without a sandbox. The runs above were timed without it.

## What is left, largest first

1. The stores spend 2.9 to 3.6 ms on a `minimap2`, or three quarters of a core. Most of that is [asking for workers](quiet-store.md), and does not depend on the tasks.
2. A large `sort` takes 16 ms, and the must allows about 13. The program has 5.8, the stores' holders 3.6, the worker 3.4, the keeper 2.3, and the replicas 0.9.
   About 2 ms of a new worker's share are first touches of memory, while its cache fills with inputs that are read once. A holder copies a block that does not end on a page, for 0.3 ms.
3. A shared input under 1 MiB is fetched once, but written anew for each task. That costs about 0.3 ms for 200 kB. A kept copy needs a wait for the file system's next tick, which is longer.
4. Outputs of over 16 MiB keep their slots unless the task states its disk. Long programs have no reserve, so their inputs are not fetched ahead.
