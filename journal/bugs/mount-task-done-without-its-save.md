# A task was done without its save

**How it showed.** A program wrote through a mount and exited during an outage, or after another machine had renamed its file. Its task was done, though the file lacked the output.
A map that is written after `close` needed no fault: in 3 of 3 runs with 40 MiB, another mount read the old bytes after the task was done.

**Cause.** Linux drops the error of a `close` at an exit, and does not wait for the release that saves mapped pages. Shells and Python's finalizers drop errors too.

**Fix.** A mount calls the worker before a task may open a file for writing. At the attempt's end the worker has each caller save everything, and takes a hang-up for a failure.
The worker listens, and not the keeper, since only the worker knows when a function in a warm interpreter has ended.

**Other ways.**

- The first fix sent the keeper SIGURG at a refusal. Silence then meant success, so it missed maps, a dead mount, an ignored `ESTALE` and warm interpreters.
- To ask every mount would let one paused mount stop tasks that never use it. It was not built.
- To forgive an `ESTALE` if the task saves the file later would suit programs that try again. But the mount cannot tell a repeated change from another one.

**Test.** `mount::tasks` and `python/tests/test_mount.py`.

**Cost.** A socket for each keeper, and one `accept` that does not wait for each attempt. A mount walks the opener's ancestors in `/proc` at each open for writing.
Neither was timed. A task that has written through a hung mount can outlast its time limit.
