# Python functions queue at the worker, for warm interpreters

*Since overturned in part:* [functions are pickled for each call](bugs/python-function-sees-old-settings.md), and [an interpreter serves one job](bugs/submitter-runs-code-as-admin.md).

**Problem.** Calls that do nothing should run five times as fast as on Dask and Ray, although each is saved on three replicas, and theirs are not.

**Measured** by `bench/peers --scale 0.4 --only tablestack-functions ray-functions ray-actor-functions dask-functions`, three times, on seven cores.
**The machine was very busy** (a load of 80 to 130 on 32 cores), and no contender got even four of the seven. So the rates are low.
On [a quiet one](runs/one-machine.md#python-functions) the ratio was 9.7 to 10.8.

| | calls a second | µs of CPU a call | one call at a time, ms |
| --- | --- | --- | --- |
| Tablestack | 22,342; 22,808; 26,694 | 101, 106, 118 | 9.6, 5.7, 5.2 |
| Ray, actors | 2,854; 3,620; 3,243 | 987, 881, 903 | 2.1, 2.0, 1.8 |
| Ray, tasks | 2,462; 1,574; 1,582 | 1,489; 1,607; 1,445 | 4.2, 4.0, 3.4 |
| Dask | 1,831; 2,445; 2,244 | 1,198; 932; 1,138 | 10.7, 10.9, 10.8 |

That is 7.8, 6.3 and 8.2 times the best of the others. For one call at a time, Ray is faster. Of our CPU, about 40 µs are the three stores',
40 the interpreters', 20 the worker's and 10 the client's.

**More slots than interpreters.** A slot is free again only after a commit, some milliseconds later, so with one slot for each core the interpreters would mostly wait.

- *Many calls to a task*, as `chunksize` does. One failure, retry or slow call would then be shared by all.
- *An interpreter for each slot.* Hundreds of processes, and real functions would fight for the cores.
- *Let leased tasks queue at the worker.* This was chosen. 256, 1,024 and 4,096 slots gave 14,700, 17,800 and 20,000 calls a second (busy machine), and `LocalCluster` has 1,024.
  The price is that the scheduler takes a queued task for a running one, so on several machines long functions need as many slots as interpreters.

**One task at a time in an interpreter.** Sending it several would save wake-ups, but a crash or a cancellation would then hit bystanders.
The interpreter is a program like any other, under a keeper, so it has no credentials and ends with its worker. It asks the worker for whatever it reads or does.

**What the profile showed.**

- A `Future` for each call cost the submitting thread 18 µs of CPU. `map` now makes none, and costs it 5.5. `submit` must, and takes 20, which bounds one program near 40,000 calls a second.
- An interpreter slept 1.5 to 1.8 times a task: a process that waits in `read` on a socket is also woken when its peer takes what it wrote. Waiting in `poll` made that 1.0.
  The CPU that this saves was lost in the noise.

**Pickling a function once** is what makes `submit` cheap, but it is wrong if a global variable has changed since. So only functions that refer to nothing but
modules, or that workers can import, are remembered. Others are pickled each time, and still sent once, since a constant is named by its hash.

**The wheel does not hold the `tablestack` program.** That would put DataFusion's minutes into every `pip install`, also on machines that only submit. `LocalCluster` looks for it, and says how to get it.

**A bug that a test found.** The keeper of an interpreter exited once it had reported the interpreter's end. A worker that woke from a pause then
found its keeper gone, and blamed the task. The keeper now stays until the worker hangs up.
