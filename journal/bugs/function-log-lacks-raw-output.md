# A function's log lacked what its children and C libraries printed

**How it showed.** `function-log-lacks-raw-output`: a function called `print`, `os.write(1, …)` and `subprocess.run(["echo", …])`. Its log had only the first. What a forked child gave to `print` was lost too, and so was the whole log of a function that crashed.

**Cause.** The interpreter made a log of what went through `sys.stdout` and `sys.stderr`. Its descriptors 1 and 2 were pipes to its keeper, which outlast the task.

**Fix.** The worker sends each interpreter two pipes, which become its descriptors 1 and 2, and reads them itself. It drops what they hold as it hands a task over, and makes the log of what has come by the task's end.
The interpreter flushes Python's and C's streams before that. These ways were weighed too:

| way | why not |
| --- | --- |
| Pointing the descriptors at a file | It would have no bound while the task runs |
| A pipe that a thread of the interpreter empties | A function that forks would then always fork with a second thread |
| Asking the keeper for its pipes' bytes at the end of each task | A keeper that waits for a paused worker to take its answer would not end its program on time |

**Test.** `python/tests/test_isolation.py`: `the_log_has_what_children_and_c_print_in_order…`, `the_log_keeps_both_ends_of_a_flood_and_outlives_a_crash`.

**Cost.** `INTERPRETER_VERSION` is 3, so a worker and the package in its Python must be upgraded together; a mismatch fails the task and says so. Each printed line is a system call. A worker has two more open files for each interpreter.
A process that outlasts its task prints into the log of a later task of the same job.
