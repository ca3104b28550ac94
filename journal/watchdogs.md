# A program's deadline is a timer that its worker sets

This replaces the beats of [keepers](keepers.md).

**Problem.** A keeper ended its program 4.2 s after its worker's last beat, but a worker beats whether or not its lease is renewed. Cut off for 4 s and then
paused, it left its program running until 8.05 s after the cut, and the next attempt began at 4.79 s. And after a suspend, neither's monotonic clock knew that any time had passed.

**Options**, chosen among by reasoning.

- *Put the deadline into the beats.* It lags by a beat, and an interpreter would need two messages for each function.
- *Share a `timerfd`.* Chosen. The worker sets it, on `CLOCK_BOOTTIME`, to 4.7 s after it sent the last exchange that was answered, and the keeper only polls it. Moving it is one system call, and wakes nobody.

**Measured.** With the pause 0, 2, 4 and 4.5 s after the cut, the program ended 0.36 to 0.42 s before its next attempt began.

**Found on the way.** A worker that stopped a program itself gave the task back before the keeper had acted, so that report now waits for the keeper's end. A program could
stop its keeper, and so outlive everything: the worker now kills the tree of a keeper that is slow to go.

**A wrong guess** was that an idle interpreter needs no deadline. It may have threads and children left, and a test said so.

**A stopped keeper, later.** The worker's help was not enough: a program that had stopped its keeper lived on if the worker was paused or killed.

| option | |
| --- | --- |
| forbid the signal, with Landlock or a namespace of process ids | needs Linux 6.12 or user namespaces, and breaks `sudo` or ids |
| a second supervisor | can be stopped just as well |
| a periodic SIGCONT | Linux sets such a timer again only when its signal is taken, and a SIGSTOP discards a pending SIGCONT |
| **two one-shot SIGCONT timers, which the keeper keeps putting off** | chosen. It costs ten wake-ups a second while a program runs |

**A program that is slow to die, later.** Its report waited for at most 2 s, because it held up the session's renewals, and a worker that left waited for 1 s in all.
Now a stopped task counts as running until its keeper has gone, and then reports by itself. So the lease is renewed meanwhile, and its slots are not lent again.

**Limits.** A program that stops its keeper in a loop outlives its lease if the worker is paused or dead. When a partition has closed a session, its slots are lent again while its programs are being killed. A virtual machine whose boot clock stands still learns of its loss only at its next exchange, or at its old deadline.
