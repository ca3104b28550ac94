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

## What is left, in order

- **Results that are passed on.** The worker's one thread is the likely limit: 1 MB costs its process 5 ms, which is about the time between two results. That thread reads the value, hashes it,
  encrypts it, sums it, and encrypts it three more times for TLS; in `perf` the ciphers and copies lead. The disk was not ruled out, so first run on `tmpfs` on a quiet machine.
  Then let the interpreter fill the `memfd` itself, and hash and encrypt on other threads. Results of 100 MB also overflow the shelf before their readers start.
- **An empty call costs its interpreter 340 µs**, over half of all its CPU. Under `cProfile` no step stands out: the collection takes 50, unpickling 55, and about 45 system calls of the checks take 110.
  One call into Rust for those checks should save about 40. The rest is spread over some sixty small Python functions.
- **`submit` costs its program about 75 µs**, and the target allows 27. Half is the pickle and its scaffolding (22 µs even for a built-in function, on a busy machine), and half the future, the id and the ending.
  Move `Caller.call`'s row, ids and hashing into Rust first. `map` pickles once, and is the way to go faster today.
- **Results are not freed before their job is removed.** A chain of thirty results of 25 MB holds 2.2 GB. The plan is a procedure of format 14 by which the executor of an unnamed job releases a large value,
  once its future is collected and every task that took it is done. A released value must read as an error, since an empty one means `None`. Three things can still ask for it:
  `completed()`, `future(id)` or a `TaskId`, and a done task that runs again to remake a temporary file. The first two need an upgrade step, and the third must pin its inputs.
- **An executor's tasks use at most 16 partitions** (`MAX_HOMES`). Each lease lists the homes, and each part counts its shares to each other, so both need a cheaper form first. One program cannot fill 16 today.
- **A large plain argument is copied and hashed by each `submit`**, since it may have changed. The copy could go if the extension took buffers, which the stable ABI has from Python 3.11.
- Tasks do not prefer the worker that has their values.
