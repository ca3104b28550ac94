# A task waits for all the somewhat smaller tasks of its job

This bug is open. Its script is in `checks/known`.

**How it showed.** A job's sixth task needed 2,000 MB, and a thousand others 1,100 MB. Forty of those had started, and it had not. The tests of starvation have the large task in a job of its own.

**Cause.** Amounts between two powers of two share a queue, in which the smallest goes first, so that a task that fits no worker holds up no other.

**Tried.** Four queues for each power of two. In the simulator, among 599 tasks of 1,100 MB and a second each, the larger task's file was there after 2 s on one partition, but after 69 s on six. That second wait is unexplained, so the change was left out.
It would also only narrow the bug. A whole fix needs a queue in the file's order, which passes over the tasks that fit no worker.

The attempt with finer queues is [a patch](../spikes/finer-memory-queues.patch) on `505cef9`.
