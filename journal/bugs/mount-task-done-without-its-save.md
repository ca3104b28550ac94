# A task was done without its save

**How it showed.** A program wrote through a mount and exited during an outage, or after another machine had renamed its file. Its task was done, though the file lacked the output.

**Cause.** Linux drops the error of a `close` at an exit, and the mount told only its log.

**Fix.** The mount knows a task's process by the keeper above it. Such a process's `close` outwaits an outage, and a refusal sends the keeper SIGURG, which fails the attempt.
To have the keeper ask every mount instead would let one paused mount stop tasks that never use it.

**Test.** `mount::tasks`. Both scenarios fail without the fix.

**Cost.** Nothing until a save fails. An exiting process cannot be killed, so it can outlast its time limit.
Still open: a mount that dies before the save, pages written through a map after `close`, an `ESTALE` that a shell's builtin ignores, and an error that Python drops in a warm interpreter.
The map needs no fault: in 3 of 3 runs with 40 MiB, another mount read the old bytes after the task was done. Linux does not wait for the release that saves them.
