# Logs while a task runs, and cancelling one task

**Problem.** A log was saved only with its attempt's outcome. A task that hung showed nothing, and to cancel it was to cancel its job and lose its output. The choices below rest on reasoning; only the chosen design was built.

| where a running task's output goes | verdict |
| --- | --- |
| stays at the worker, and clients ask there | workers take no connections, and a killed worker's log would be lost |
| the whole log, saved again and again | up to 512 KiB a save for one new line |
| a row for each save | a line a second makes 3,600 rows an hour, in memory on three stores |
| in the worker's exchange | a flood of output would hold up heartbeats, and would be taken by full stores |
| pages of 4 KiB, in a call of their own | chosen. A stream has at most 64 pages, and a save repeats less than one |

The log that comes with the outcome is unchanged, and replaces the pages. So a task that ends within a second, or prints nothing, makes no further call.

A keeper must never wait for its worker while a program runs. It therefore sends news with writes that do not block, at most every 50 ms. The worker could have read the pipes itself, as it does an interpreter's. But each short program would then pay for passing two descriptors, and a flood would use the worker's threads.

A partition repeats its list of cancelled leases with every push, and each repeat began the stop anew. On a busy worker the last save would never have ended, so a task is stopped only once.

**Measured** once, in a debug build on a busy machine. A line reached a follower after 0.6 s at the median and 1.1 s at most, both alone and among 200 tasks that printed. `task cancel` took 0.2 s.
A follower of `yes` got 655 kB in 15 s. The cost to short tasks was not measured.

**Cancelling** reuses the withdrawal of a growing job's tasks, and the stop of a cancelled job's leases. Withdrawal left a task in a search for another worker, or in a delay, until it next found a slot. It takes the task out of those too.
Python's `log` first raised `NotFound` for a task that had just been submitted. Even a flushed task may be on its way to its partition, so `log` and `cancel_task` wait for it.
A job with a cancelled task ends as `failed` and not `cancelled`, because only a failed job can be retried.
