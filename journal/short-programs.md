# Short programs, and tasks that wait in a worker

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

## What is left, largest first

1. The stores still spend 3.2 ms on a `minimap2`, and 5 on a large `sort`, whose 16 ms allow at most 500 a second. Each program asks partition 0 for the epoch (`Attempt::wind_up`). One question for each exchange would do. Profile the stores after that.
2. A new shortage reserves nothing for two ticks, and `Pace` takes half a second to learn a rate. A job of one second loses a fifth to those.
3. `minimap2` itself takes 20 ms under a keeper and 16.5 under `xargs`. The cause is unknown. Its keeper reads `/proc` every 10 ms, and writes the shared reference of 200 kB anew for each task.
4. Outputs of over 16 MiB keep their slots unless the task states its disk. Long programs have no reserve, so their inputs are not fetched ahead.
5. Open, append and run could be one round trip to the keeper, and so could size and read.
