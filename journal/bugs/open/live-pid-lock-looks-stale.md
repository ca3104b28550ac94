# live-pid-lock-looks-stale

On Linux 6.12 or later, `kill -0` on another task's process fails with `EPERM`, so a script takes that task's lock file for stale. Use `flock`, test `/proc/PID`, or start the worker with `--run-as`.

**Who found it.** A model that compared public reports with the code.

**How it showed.** [Its script](../../../checks/known/commands/live-pid-lock-looks-stale) has the steps. Two tasks that added to a counter under such a lock left 1 for 2, and the job was done.

**Cause.** [Landlock keeps a task's signals in](../program-can-signal-the-stores.md), and counts signal 0 as one. Code that takes `EPERM` for "alive" is not misled, but a shell's `kill -0` has only one way to fail.

**Not fixed.** The guard wins. [A small program](../../spikes/kill-0-across-tasks.c) tried the first two options on Linux 6.18.

| option | result |
| --- | --- |
| One Landlock domain for all of a worker's keepers, entered by the thread that starts them | A program could not signal the worker by its process id, but could by that thread's id. SIGKILL would end the worker |
| A seccomp filter that has the keeper answer `kill(pid, 0)` | The call then waits, and a signal can break it. In `dash`, 55 of 2,000 calls beside ending children called the caller's own process dead; without the filter none did. That is the same wrong answer, in more scripts |
| The same domain, entered by a separate process that starts the keepers | Not built. Any program could kill other submitters' tasks and their keepers, and two workers on one machine would still differ |
| A filter that answers "alive" to every such call | Not built. A loop that waits for a process would never end |
| One namespace of process ids for a worker's tasks | Not built. The ids in a lock file would mean nothing to other workers and to the user's own shell |
