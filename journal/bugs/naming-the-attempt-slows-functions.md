# Naming the attempt slowed every function

**Found by** a model that timed the release: empty functions had lost a fifth of their rate since `4f19178e`. No release had it.

**Cause.** Each task set `TABLESTACK_TASK` and `TABLESTACK_ATTEMPT` through `os.environ`. The interpreter watches that, and walks the stack to see whether an import is under way. The work on imported objects, which was the first suspect, cost little.

**Fix.** The interpreter sets them around its own watch, and only if they have changed.

**Measured** in thousands of instructions a task, by callgrind, on the interpreter's loop with recorded calls and no worker. Times on the loaded machine varied too much to tell.

| | `e2210dd9` | `4f19178e` | `da5e6f05` | fixed |
| --- | --- | --- | --- | --- |
| an empty function | 299 | 317 | 435 | 334 |
| one of a graph | 361 | 404 | 511 | 411 |

**Test.** Speed has none. `test_a_functions_tool_finds_the_task_and_the_attempt_as_a_program_does` holds the variables.

**What is left.** glibc never frees a variable's old value, so from reading an interpreter grows by about 100 bytes a task.
