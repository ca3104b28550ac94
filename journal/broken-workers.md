# Second opinions, and setting a worker aside

**Problem.** One worker of four lacked a program. It failed fastest, so it got most tasks and their retries: 317 of 400 tasks failed, with 3 retries each.
The failure was an ordinary exit 127 of `sh`, which a typing mistake gives too.

**Options**, chosen among by reasoning.

| option | why not |
| --- | --- |
| a worker tests itself | it can test its folder and its disk, and does. It cannot know which programs it should have |
| set a worker aside after so many failures | a job of wrong tasks would set all aside |
| keep a whole job off a node that has failed, as Spark can | one wrong task in a hundred keeps the good ones off every node |
| **keep the task off that node, and judge the node by what becomes of the task** | chosen |

A partition knows only the workers that come to it, so "no other node is left" needs an answer from every partition. A timeout alone would not do: the sound workers
may all be busy for an hour. The question rides on the requests for workers that partitions send anyway.

**Measured.** All 400 pass, with the program or the folder missing, in 18.5 s. Twelve sound slots need 16.7 s.

**The price.** A wrong task that exits with 127 runs on up to 16 nodes, also without retries.
A broken worker may also take a whole queue before the first task has been finished elsewhere. In the run above, 388 tasks had two attempts.

**While all other nodes are busy**, a task at first waited for any time, so on a cluster full of long tasks a typing mistake looked like a hang. An attack found that.
A plain time limit would let a broken worker fail most of an array of long tasks. So the wait ends after 10 s without a start only if the job is not seen to work
on any partition, and the task's last worker is not set aside. Jobs still share a search: with one each, many small jobs that queue for the sound workers would time out while slots do come free.
With tasks of 30 s and no retries, all 24 pass beside a broken worker.

**Left.** If the only free worker is broken, nothing shows that the job works, and no other slot comes free in 10 s, a sound task is blamed. Its error names the node,
and a retry mends it. The other way round, one wrong task in a job that works still waits for a slot.

## The rules in detail

If a worker cannot make a task's folder, because `--scratch` is gone or full, the worker is set aside at once. The task runs elsewhere, or waits.

A failure *may* be the worker's if:

- the program or Python cannot be started, or the exit code is 126 or 127;
- the disk is full, or the task's folder has gone, when the task fails;
- the task's last output includes `command not found`, `No module named`, `No space left on device` or `Disk quota exceeded`.

Such a task gets a *second opinion*: it takes the next free slot in another worker process, whatever its priority. `task explain` shows its error meanwhile.
The failure uses a retry once no other process is left to ask, once 16 processes have failed the task, or once two or more have and that took 10 s in all.
A partition that does not say whether it knows another process is awaited for 10 s.

While all other workers are busy, the task waits if the worker that failed it is set aside, or if its job is seen to work. A job is seen to work if one of its tasks is done,
or runs in a process where this task has not failed. Otherwise the failure uses a retry after 10 s without a free slot.

A worker is set aside when another worker finishes a task that it has failed, and its latest tasks of that job have all failed. That takes eight ordinary failures.
`workers` then has the state `set aside` and the `fault`, and `events` has a `worker_set_aside`. The failure of a trial task costs that task nothing.
