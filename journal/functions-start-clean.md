# A function starts clean in a warm interpreter

**The problem.** Tasks shared their interpreter's folder, variables and children. [A retry counted its failed attempt's lines](bugs/python-task-finds-anothers-files.md), and
[200 trials gave one number](bugs/python-tasks-draw-the-same-random-numbers.md). Programs get [the same guarantees](ends-of-tasks.md) from a new process.

| option | verdict |
| --- | --- |
| A new interpreter for each task | It costs 108 to 134 ms of CPU before any of the user's imports |
| Fork a warm interpreter for each task | Not built. Imports within the task would not last, and CUDA and thread pools do not survive a fork |
| A new folder and `TMPDIR` for each task | Not built. Libraries remember the first `TMPDIR` that they see |
| **Undo what can be undone, and otherwise end the interpreter** | Chosen |

The folder is emptied, and the working directory and umask are put back. So two tasks may see the same path, but never each other's files.
A changed variable or a file in `TMPDIR` ends the interpreter, since a module may remember having made it.

A function that leaves processes makes its interpreter exit, and the keeper then waits as it does for a program. The interpreter cannot wait for them itself, because helpers such as
`multiprocessing`'s resource tracker end only when it does. The wait for a SIGTERM that has reached only the function is also the programs'.

The first version missed two cases, which trials found. An orphan that crashed before its function returned failed a later task instead; the interpreter therefore also exits if the keeper has reaped anything.
And a `gzip` file that a module kept open was flushed but never finished; such a file is closed with its task.

An interpreter that hides secrets has its own copy of the mounts, so a function could write under a newer mount point and not into the mount. A change of the worker's mounts therefore ends it too.

## Random generators

| option | verdict |
| --- | --- |
| Warn of a generator in a function's pickle | The answer stays wrong |
| Reseed every generator | It would break `submit(trial, default_rng(7))`, which must repeat |
| **Branch what travels with the function, reseed modules' globals, and copy arguments** | Chosen. A branch follows from the seed and the call's number, so a seeded script repeats, and so does a retry |

At first only modules' globals were searched, before each call. That [missed several ordinary cases](bugs/python-modules-repeat-random-numbers.md), so each import is followed by a search of what it has brought.

## What it costs

One interpreter ran 4,000 calls that do nothing, three times for each row, in turn. The other steps were replaced by empty functions. This was the debug build, **at a load of 240 to 290**, so small differences are noise.

| steps | the interpreter's CPU, µs a call |
| --- | --- |
| none | 108, 70, 103 |
| reseeding `random` | 86, 71, 79 |
| flushing local files | 82, 77, 47 |
| looking for processes | 104, 84, 85 |
| checking and emptying the folders | 101, 115, 126 |
| all | 156, 172, 126 |
| all, with `numpy.random` imported | 214, 219, 191 |

So a call pays about 55 µs, or twice that with numpy. The rate of a whole cluster was not measured again. A call of over 50 ms also holds its interpreter 2% longer, for SIGTERM.

## The rules in detail

An interpreter ends with a task that leaves a thread, a process, an alarm, a file in `TMPDIR`, [open output](open-output.md), a changed environment variable, signal handler, signal mask, niceness, affinity or resource limit, an `atexit` hook, or a redirected descriptor 1 or 2.
It also ends after a function that had a GPU, after one that stated its memory and used over 256 MB, and when the worker's mounts have changed.
Variables and signal handlers that a module's import has set last from task to task. Twice as many interpreters as may run stay idle, and at least 8.

An interpreter is confined like any program. It ends, with all that it has started, when its task is cancelled or loses its lease, and when its worker dies.

A task's garbage is collected before the task ends. An object that an earlier task has kept, and a later task drops, may be finalized between two tasks, and what that prints is in no log.
A function's own `atexit` hooks and `weakref.finalize` callbacks run before its files are closed, and fail the task if they raise. Hooks of the standard library,
and those that another installed package registers as it is imported, belong to the interpreter and may never run.
