# A function's open output is written by a real exit

**The problem.** An interpreter outlives its task, and is killed when it is idle. So whatever a kept writer still held was lost, though the task was done.
The interpreter searched the heap for three exact types of Python's files. It missed C's `fopen`, a `ParquetWriter` on a path, a `GzipFile` on an unbuffered file, subclasses of `TextIOWrapper` and `shelve`.
And it saved a cluster file under an Arrow stream, which it could not see, as 0 bytes.

| option | verdict |
| --- | --- |
| Add each kind of writer to the search | Tried twice. Each time another writer in compiled code was lost |
| Fail a task that leaves any file open | Simple, but unclosed files of the standard library were saved rightly |
| Only exit, and leave all to Python | Python finalizes a module's garbage in any order, so it can close a file before the `GzipFile` around it. Its finalizers also hide a full disk |
| **Descriptors decide, and the interpreter exits before the task is done. Python's own layers are closed in order first** | Chosen |

## Local files

After each call the interpreter lists its descriptors. One that is open for writing on a regular file with a name, outside the task's folder, makes it exit as a program does.
That flushes C's and Fortran's buffers, runs libraries' hooks, and destroys compiled writers. The heap is searched only then, and only to order the layers and to hear their errors.
The task's own modules then lose their globals. Python's exit alone did not always destroy them: a daemon thread or a handler of `logging` kept a `ParquetWriter` alive, and its file had no footer.

- **A lone file keeps the interpreter.** Otherwise every module with a log would pay for its imports in each task, and `open(path, "w")` on import would empty that log each time.
  A file is lone if it is a global of the task's own module or a handler's stream, and the reference counts of its layers show no other holder.
- **`dbm.dumb` is the one named exception.** It is the default behind `shelve` on many systems, and keeps changes without any descriptor.
  To exit for every kept object with a finalizer would cover it, but would also unload each cached model.
- **A shared map** of Python's has a descriptor. One of C's may have none, but its pages are the file's, and the mount saves them before a task is done.
- **A task that has raised, or that kills its leftovers,** exits with a code of its own. The keeper kills all processes after any code but 0, so the interpreter needs no list of them.

The price is a new interpreter after each task that keeps any other writable descriptor, such as SQLite's, which is opened for writing by default.

## Finalizers of the program's own

Layers were first closed by `close`, and only objects with a `close` counted as layers. So a batch that its owner writes in `__del__` was lost, though the task was done: the `GzipFile` was closed before it, or `close` ran in its place.
Now an object with such a finalizer is a layer of the file in its attribute, and is ended by that finalizer.
One that reaches a `GzipFile` only through a list or another object still finds it closed. That fails the task, since the modules' globals are dropped while errors are heard.

At a program's end Python only printed that error, and exited with 0, where a local file was whole. Now a `ValueError` that Python's exit would only print makes the code 120, if files were closed for the program.
The file has been saved by then, without the finalizer's bytes. Other errors do not count, since libraries' finalizers often fail harmlessly in a half-emptied module.
An object that `sys`, `os`, `logging` or a daemon thread kept wrote nothing and the code stayed 0, on a local disk too.

### Owners at any distance

Errors were not enough. A finalizer with `if not file.closed:` raises none, so one that reached its file through a list lost its footer in silence.
The rule is now: **whatever has a finalizer and reaches an open file is ended before that file is closed, and before anything else that it reaches.**
`reach.py` follows attributes, containers and closures to any depth, and the globals that the program's own functions name. Globals are whole while these finalizers run.

| option | verdict |
| --- | --- |
| Drop the globals before any layer is closed | Not built. A subclass's `close` then finds its module empty, and an object that `sys` keeps is missed |
| Run every finalizer of the program's own first | Not built. One that joins a daemon thread would hang a program that Python ends, and unrelated errors would fail it |
| Fail if a finalizer reaches a closed file | Only where a `LocalCluster` closes, since the program goes on and may still need the object |
| **Run those that reach an open file** | Chosen. The heap is searched only if a file was left open |

A task had a second cause. The collector finalized a travelling function's globals in the order of their creation, and so the file before its owner. Such owners are now kept until the save.
`test_finalizers.py` runs each kind of owner under plain Python on a local disk, and then as a program and in tasks. An object that `sys` or a daemon thread's globals keep now writes its footer, which plain Python leaves out.

### Every finalizer, whatever it reaches

Three finalizers were still left out, and each lost its bytes in silence when it was tried beside plain Python: one that only names a task's plain log, one that writes through a library's globals, and that of a library's object with a `close`.
What a finalizer reaches cannot be known, so the rule no longer asks: **if a file is left open, every finalizer that is not Python's own runs before that file is closed.**
Reach now only gives the order, and says whose error is a loss. Others' errors are printed, as at Python's exit. An object that another thread or compiled code holds is left alone, which answers the hang that was feared above.

So a lone file keeps its interpreter only while the task's own code has no finalizer left to run. A module that has both pays for its imports in each task, and empties a log that it opens with `"w"`, as a second interpreter always did.

These are not covered:

- An object in a variable of a running daemon thread is not ended, as in Python. One that a file's owner holds, and that does not visibly reach the file, is left to that owner.
- A library's finalizer does not end an interpreter that has only lone files open.
- In the middle of a run, the collector may finalize a cycle's file before a distant owner, as it does on a local disk.

## Cluster files

These must be saved while the task still has its line, so an exit cannot do it. A file whose reference count is higher than Python's objects and frames explain is held by compiled code.
The task's own modules then lose their globals, which destroys that code, and it closes the file. A file that is still held fails the task. A program's end does the same, and exits with 120.
The interpreter then exits too, and a write that comes after the save fails the task, whose effects are not yet recorded.

## What it costs

One interpreter ran 5,000 calls, five times for each build, in turn. These were debug builds at a load of about 100. Runs in which another mount on the machine replaced the interpreter are left out.

| the function | the interpreter's CPU before, µs a call | after |
| --- | --- | --- |
| does nothing | 406, 408, 416, 426, 427 | 403, 407, 417, 420 |
| writes and closes a file | 470, 484, 498 | 418, 475, 485, 516, 533 |
| uses the imported pandas | 516, 531, 537, 539, 584 | 522, 525, 568, 584, 588 |

The first version listed `/proc/self/fd` after every call, and its medians were up to 12% above the old ones. Now the folder's size, which is the count of descriptors, spares most calls that.

The first version also left a Python file under a closed `ParquetWriter` to Python's exit, and that file stayed empty. Such a file is now flushed last.
