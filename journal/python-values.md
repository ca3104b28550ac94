# A function's values reach a worker once, and a call costs its submitter less

**Problem.** On eight quiet cores, one result of 100 MB that 100 tasks take ran at 7 tasks a second against Ray's 1,160, and results of 1 MB at 170 against 720.
A graph of empty functions ran at 2,700 against 4,170, and one program submitted 6,900 calls a second. `bench/peers --only tablestack-calls ray-calls` runs these shapes.

FIGURES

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
- *A task's first follower gets a made-up id with the same home.* Chosen. Further followers go by their hash, so a fan still spreads. Chains of chosen ids, of spawned tasks, or of `TaskId`s still cross partitions.

## What is left, in order

NEXT
- **Results are not freed before their job is removed.** A chain of thirty results of 25 MB holds 2.2 GB. The plan is a procedure of format 14 by which the executor of an unnamed job releases a large value,
  once its future is collected and every task that took it is done. A released value must read as an error, since an empty one means `None`. Three things can still ask for it:
  `completed()`, `future(id)` or a `TaskId`, and a done task that runs again to remake a temporary file. The first two need an upgrade step, and the third must pin its inputs.
- **An executor's tasks use at most 16 partitions** (`MAX_HOMES`). Each lease lists the homes, and each part counts its shares to each other, so both need a cheaper form first. One program cannot fill 16 today.
- **A large plain argument is copied and hashed by each `submit`**, since it may have changed. The copy could go if the extension took buffers, which the stable ABI has from Python 3.11.
- Tasks do not prefer the worker that has their values.
