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
