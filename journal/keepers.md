# A pool of keepers starts programs, and ends them

> Since then, a keeper goes by [its lease's deadline](watchdogs.md), and not by its worker's silence.

**Problem.** A program's whole tree must end when its worker dies by `kill -9` or is paused beyond its lease,
and in both cases the worker can do nothing. The program must not reach the worker's credentials. And a task may
cost at most twice what it does under `xargs -P`. A worker is often neither root nor given a cgroup.

**Options**, chosen among by reasoning alone.

| option | why not |
| --- | --- |
| a process group, and the parent's death signal | the signal reaches one process, and `setsid` leaves the group |
| a cgroup for each task | needs delegation, and still somebody alive to kill it |
| a namespace of process ids | the kernel would do it all, but every task would have the same ids, and tools name their files in `/tmp` by id |
| a supervisor for each task | starts this large binary for every command |
| **a pool of supervisors, each with one program at a time** | chosen: the *keepers* of `crates/sandbox` |

A keeper is a subreaper on a socket to its worker. It ends the tree when the socket closes or falls silent. It
also does all the copying, with the program's own rights: otherwise `ln -s access.toml out` would have the worker
publish its key. One keeper has 4.8 MB of its own memory (the mean of 64), and goes after 5 to 10 idle seconds.

**Credentials.** Another user is the real answer, and needs root. For everybody else the keeper covers the files
in a mount namespace, inside a user namespace that also closes `/proc/PID/root` and the worker's memory.
Landlock needs no namespace, but can only allow: to deny one file in `/tmp/cluster` is to deny all new files in `/tmp`.

**What failed.** The test that tries to steal the credentials found that a program inherited whatever files had been left open
for its worker. And where the namespaces were refused, the keeper at first went on without them. But a refusal can come after
`unshare` has succeeded, in a namespace where nothing may work, so now the worker starts another.

[What a program costs](program-cost.md) has the times against `xargs`.

## The rules in detail

All of a task's processes get SIGKILL when its lease has not been renewed for 4.7 s. The task's folders are then removed, but nothing that the task has mounted there.

| if | then |
| --- | --- |
| the keeper is killed | The attempt fails, and the worker kills the processes, except those that have left the keeper's session |
| the keeper and the worker are killed at once | [The systemd unit](../deploy/tablestack-worker.service) or Slurm must kill the processes |
| the keeper is stopped | It wakes by itself within 0.2 s |
| the keeper is held stopped while the worker is paused or dead, or is killed while the worker is paused | The worker's *warden* (`task-warden`) kills the processes before the lease ends. Under `--run-as`, no program can signal the warden |

A worker keeps a stopped task's lease and slots until its processes and folders have gone, and waits for that before it exits.
A worker that leaves or is cut off gives up after about 25 s, as on a process that waits for a dead disk. Such a process has been killed, but may still hold locks.

The task's folders are locked, so that `systemd-tmpfiles` spares them. If their path is too long for Unix sockets, `TMPDIR` leads there through a link in `/tmp`.
