# A function's log lacks what its children and C libraries print

**Still open**, as the known issue `function-log-lacks-raw-output`.

**How it showed.** A function called `print`, `os.write(1, …)` and `subprocess.run(["echo", …])`. Its log had only the first. The guide said that what a function prints is kept as its log.

**Cause.** The interpreter makes a log of what goes through `sys.stdout` and `sys.stderr`. Its descriptors 1 and 2 are pipes to its keeper, which outlast the task. What comes through those is only quoted if the interpreter dies.

**What was tried.** The guide now says what is kept. These ways were weighed, and none was built:

| way | why not |
| --- | --- |
| Pointing the descriptors at a file | It would have no bound while the task runs, and the worker could not quote an interpreter that dies |
| A pipe that a thread of the interpreter empties | A function that forks would then always fork with a second thread |
| Asking the keeper for its pipes' bytes at the end of each task | This would do. But a keeper takes any request during a program for a hang-up, so it needs a new exchange in the loop that ends programs on time, and a round trip for each call |
