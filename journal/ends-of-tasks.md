# When a program's task is done

## Processes that a program leaves

**The problem.** A shell does not wait for `>(…)` or `&`. The keeper guessed whether such a process still mattered: from its open files, the outputs' changes, its CPU time, its arguments and its sockets.
Four bugs each added a guess, and two were left: [a child that sleeps first](bugs/exec-done-though-a-child-sleeps.md), and [a task without declared outputs](bugs/exec-kills-a-child-that-is-writing.md).

| option | verdict |
| --- | --- |
| One more guess | `sh late &` and `sh idle &` look the same until the sleep is over |
| Fail every task that leaves a process | `tee >(sort > out)` would fail or pass by chance |
| Wait until standard output is closed, as `ssh` does | It misses every child whose output is redirected |
| Wait without a limit | A forgotten daemon would hang its job, with no error |
| **Wait for all, up to the time limit or a minute, and then fail** | Chosen. The keeper is a subreaper, so it only has to wait until it has no child |

This deleted `writers.rs` and `sleepers.rs`, 233 lines. A program that leaves nothing pays one `wait4`. A program that leaves a daemon must now say `"leftovers": "kill"`.

A leftover's exit code is ignored. `server & client; kill $!` ends its server by a signal, `>(grep word > out)` exits with 1 when nothing matches, and the keeper sees the code only if the shell happens to exit first.
Two ends have no innocent reading, and [fail the attempt](bugs/exec-done-though-a-child-crashed.md): a crash, and a failure on a full disk.
That let failed writers pass, so [any failure counts since](bugs/exec-done-though-a-child-failed.md).

## A program that obeys SIGTERM

**The problem.** Slurm signals all of a worker's processes, one after another. [A program that heard first](bugs/exec-done-though-told-to-stop.md) exited with 0, and its task was done before the worker heard.

| option | verdict |
| --- | --- |
| See the signal with `ptrace` | Exact, but debuggers, `strace` and setuid programs would stop working in tasks |
| Believe no exit once the worker is told to stop | It ends draining, and misses the program that hears first |
| Wait 0.25 s after every exit | A slot would run four commands a second |
| Read the handlers of the zombie | Python restores the default as it exits, and a wrapper's child has no zombie left |
| **Wait in proportion to the program's time** | Chosen. The keeper waits, and the same signal kills it before it can report |

The wait is a fiftieth of the program's time, or half if a process was seen to handle SIGTERM, and at most 0.25 s. So commands under 50 ms mostly pay nothing, and others 2%.
Programs in Go, Java and Node always handle SIGTERM. They hold their slots half as long again up to 0.5 s, and 2.5% longer at 10 s. Freeing the slot during the wait would end that cost, and is untried.

**The limit.** A signal that reaches a program earlier than that wait before it reaches the keeper looks like the user's own `kill`, and the exit code counts.

## The rules in detail

A signal may reach a program before it reaches the worker, so an exit counts only after a wait of at most 0.25 s. The wait is a fiftieth of the program's time, or half if one of its processes handles SIGTERM.
If only the worker is signalled, a program that handles SIGTERM and exits within half a second of the signal may still run again.
