# A function's values reach a worker once, and a call costs its submitter less

**Problem.** On eight quiet cores, one result of 100 MB that 100 tasks take ran at 7 tasks a second against Ray's 1,160, and results of 1 MB at 170 against 720.
A graph of empty functions ran at 2,700 against 4,170, and one program submitted 6,900 calls a second. `bench/peers --only tablestack-calls ray-calls` runs these shapes.

**Measured** by `bench/peer/calls.py` on eight cores of a quiet machine, with release builds, three replicas, fsync and TLS. `ae0c455e` and the new code ran in turn, three times.
Ray's figures are the earlier ones, from another run.

| a second | before | after | Ray | target | µs of CPU for each, before and after: client, stores, worker, interpreters |
| --- | --- | --- | --- | --- | --- |
| 100 MB, taken by 100 tasks | 7.9, 7.6, 7.6 | 188, 195, 176 | 1,160 | 175 | 900, 142,000, 114,000, 245,000; 300, 4,400, 3,800, 3,500 |
| 1 MB, passed on | 199, 196, 190 | 186, 198, 181 | 720 | 430 | 730, 9,100, 4,400, 7,200; 430, 7,400, 5,700, 5,100 |
| 100 MB, passed on | 2.6, 2.6, 2.4 | 2.8, 2.8, 2.8 | 45 | 6.8 | 3,800, 416,000, 335,000, 424,000; 2,500, 366,000, 376,000, 219,000 |
| empty functions | 9,893, 8,793, 8,721 | 10,834, 9,905, 9,560 | 4,730 | 14,200 | 116, 147, 77, 397; 77, 125, 73, 341 |
| of those, submitted | 11,024, 9,190, 8,894 | 14,281, 14,975, 11,693 | 7,400 | 37,000, with workers elsewhere | |
| a graph of them | 2,860, 2,758, 2,781 | 6,941, 7,352, 6,705 | 4,170 | 8,340 | 151, 1,052, 226, 707; 110, 337, 93, 416 |
| a chain of them | 104, 102, 108 | 175, 172, 156 | 580 | 406 | 400, 8,966, 600, 1,100; 300, 2,700, 400, 666 |

The changes were timed together, so their single gains are known only where a shape depends on one. The first row is the shelf's, and the chain gains by its ids and its early values.
**A wrong guess:** that the reader's fetch and the two extra commits were what held back results of 1 MB. Both went, and the rate stayed.

## Large values

Each task fetched and decrypted its own copy, which then crossed a socket, and was copied again by `pickle`.

- *The machine's cache of inputs on disk.* All of a machine's workers share it. But values are private, and their plain text would lie where any job's program of the same user can list it. Not built.
- *A cache of blocks in the worker.* It saves the network, but each task still pays two copies, 100 ms for 100 MB. Not built.
- *A sealed `memfd` for each value, which tasks map privately.* Chosen. The seals keep a function from changing what the next one maps, and a private map keeps arrays writable.
  It is once for each worker process, not for each machine. The shelf is keyed by the content's encryption key, which no other content has, so nothing on it can be stale.

Arrays travel as protocol 5's buffers. Those that wrap `bytes` or a `bytearray` stay in the pickle, since their owners get that type back today.
A result's arrays are copied when it is pickled, and not sent from where they lie: exit hooks and finalizers run in between, and a view would keep them from closing a `memmap`.
Descriptors go by a second socket, so the line needs no `recvmsg`. A task maps at most 16 values and an interpreter 64, since each map costs a descriptor.

A result also goes on its maker's shelf. The interpreter is freed before the result is uploaded, as far as `--buffer` has room, and the result is then listed in the report, which spares it two commits.
Moving the value to the end of the attempt also ended a fault: a function whose lookups filled a report sent its value early, which the store refuses.

## Small values

An interpreter asked for its values after it had the task, and so stood still for a read at each of their partitions. A preface to the call now names them.
The worker reads them before the task takes its turn, in one read for all the tasks that arrive together. That read never waits, since a value that is being made again may need a task in the same batch.

## Submitting

`submit` still pickles the function and all that it refers to, for each call. Remembering pickles had given [old settings](bugs/python-function-sees-old-settings.md).
Only work that cannot change is spared: code objects are pickled once, cloudpickle's own helpers are not looked up again, and submodules are found from the code's names instead of by a pass over `sys.modules`.
A future has a lighter condition.

## A failed chain

Skipping 3,200 functions took 15 s, since each link was on another partition and cost a commit.

- *The submitter withdraws the followers.* They would end in another state, and a retry would not run them.
- *Each task also follows far ancestors.* Every graph would pay for it.
- *A task's first follower gets a made-up id with the same home.* Chosen. It takes 0.04 s. Further followers go by their hash, so a fan still spreads. Chains of chosen ids, of spawned tasks, or of `TaskId`s still cross partitions.

## A second pass

These are single runs of `bench/peer/calls.py` with release builds, on `tmpfs`, at top priority on eight cores of a machine at a load of 100 to 190. So the rates are rough, and the CPU is the better guide.

| a second | before | with the first three changes | with all | Ray | µs of CPU for each, before and with all: client, stores, worker, interpreters |
| --- | --- | --- | --- | --- | --- |
| empty functions | 8,273 | 7,887 | 11,515 | 4,229 | 48, 158, 77, 299; 47, 131, 59, 208 |
| of those, submitted | 27,647 | 22,774 | 26,091 | 14,108 | |
| a graph | 4,382 | 4,146 | 6,664 | 3,348 | 80, 689, 129, 410; 81, 482, 89, 288 |
| a chain | 123 | 135 | 453 | 382 | 466, 3,766, 666, 1,100; 433, 2,666, 400, 466 |
| 1 MB, passed on | 113 | 314 | 305 | 431 | 500, 10,166, 5,866, 5,366; 300, 5,900, 3,433, 3,533 |
| 100 MB, passed on | 1.8 | 4.5 | 4.8 | 31 | 6,250, 544,000, 365,000, 230,000; 6,250, 553,000, 346,000, 163,000 |
| 100 MB, taken by 100 tasks | 145 | 161 | 170 | 1,049 | |

The columns also differ by other changes to the worker's uploads and to the stores. These three rounds ran in turn on the same cores, at a load of 200 to 260. No quiet machine was free.

| a second | on a disk that others kept busy | on `tmpfs` | Ray | the medians over Ray's: disk, `tmpfs`, target |
| --- | --- | --- | --- | --- |
| empty functions | 5,231; 10,307; 9,372 | 10,219; 12,259; 10,949 | 3,977; 3,978; 3,060 | 2.4, 2.8, 3 |
| of those, submitted | 27,330; 26,075; 25,509 | 25,735; 23,787; 26,557 | 17,264; 13,128; 12,098 | 2.0, 2.0, 5 with workers elsewhere |
| a graph | 5,919; 6,694; 6,717 | 7,374; 6,431; 6,695 | 3,138; 3,999; 3,477 | 1.9, 1.9, 2 |
| a chain | 200; 184; 195 | 488; 419; 488 | 341; 296; 217 | 0.66, 1.6, 0.7 |
| 1 MB, passed on | 248; 279; 292 | 318; 301; 303 | 410; 448; 476 | 0.62, 0.68, 0.6 |
| 100 MB, passed on | 3.5; 4.1; 3.9 | 2.8; 4.4; 6.2 | 17.9; 17.4; 37.1 | 0.22, 0.25, 0.15 |
| 100 MB, taken by 100 tasks | 145; 187; 202 | 292; 196; 239 | 291; 825; 775 | 0.24, 0.31, 0.15 |

The load slowed Ray too, most of all with large values, so the last three ratios may not hold on a quiet machine. The run of 5,231 charged the worker 272 µs a call, and its cause was not found.

1. **An interpreter's checks after a call** are in Rust. A search for finalizers had run after every call, though no file was open. The sweep of garbage took a twentieth of the clock's time, which was a seventh of a busy interpreter's CPU; it now counts work. Together these took the interpreter from 299 µs to 195.
2. **The worker** looked at seven secrets for each call. One look now serves the calls that had arrived before it, for 10 ms. With a `poll` in place of a failing `accept`, that took it from 77 µs to 62.
3. **An interpreter writes a large result straight into the worker's `memfd`**, and a task that takes large values goes ahead of its job's others. Before, all makers ran first, and their results had left the shelf.
   A task with a memory limit still uses the socket, since the file's pages would stay in its cgroup. `F_SEAL_WRITE` failed with `EBUSY` once under load, so the weaker seal is the fallback.
4. **A chain's hop took 12.5 ms for over a second**, and then 2 to 3. The `tasks` view showed it: a worker lets its reports gather while its tasks have been long on average, and the naps of the warm-up were. A brief task now ends that at once.
   Of the 2.5 ms, 1.4 went from the lease to the start, 0.9 to the call and 0.2 to the report. So small values on a task's own partition now come with its lease, which spares a read.
5. **`submit`** reduces a function without cloudpickle's layers, and looks for reloaded modules in C. In one noisy pair of runs a small function's call went from 24 µs to 19, and one with globals from 38 to 28. The whole run does not show it.

## Freeing results

| option | verdict |
| --- | --- |
| Free a result when its future has gone and its takers are done | It breaks programs that drop their futures and read `completed()` |
| The stores count takers | They cannot know whether the program will submit another |
| **The executor frees it if it has also been used** | Chosen. An unfinished taker holds the future, so Python's own count decides |

Reading a future's `id` pins its result, since that is how `future(id)` and a `TaskId` get it. So does a taker's failure, for a retry. A freed value leaves a byte with which no pickle begins.

## The maker's worker

A task goes to the worker that made its largest value, if no other task waited for that value, both are on one partition, and [that worker is hardly busier](locality.md). A task's first follower is on its partition. The gain was not measured.

## What is left, in order

- **A call wakes its interpreter, and its end wakes the worker.** Those two wakes are over half of the interpreter's time in the kernel, and the Python runs on cold caches: no step is over a tenth. The next gain is to queue a second call at the interpreter.
  That needs another way to cut the log between two tasks, and to take the call back if the first spends the interpreter.
- **A graph's edges cross partitions**, and cost the stores 480 µs a task in small entries, against 130 for empty calls.
- **A result is written three times.** Of 13 ms of CPU for 1 MB the stores take 6. On one disk, 6.8 results of 100 MB a second would be 2 GB/s. The worker's thread still hashes and encrypts, and results of 100 MB overflow the shelf.
- **`submit`'s profile is flat**, and half of it is the function's pickle. Only remembering pickles would halve it, and that gave [old settings](bugs/python-function-sees-old-settings.md). `map` pickles once.
- **An executor's tasks use at most 16 partitions** (`MAX_HOMES`). Each lease lists the homes, and each part counts its shares to each other, so both need a cheaper form first. One program cannot fill 16 today.
- **A value is kept once for each worker process**, which is once for each machine unless several run there.
- **Small results and large arguments stay until their job is removed.**
- **A large plain argument is copied and hashed by each `submit`**, since it may have changed. The copy could go if the extension took buffers, which the stable ABI has from Python 3.11.
