# Who starts a program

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

**Measured** with `bench/programs`, on a machine whose load from other work was 50 to 140 on 32 cores, so that runs
of one command differed up to threefold. Each cell is our median time over that of `xargs`, from three runs each, and there is one
figure for each time that the benchmark was run.

| slots, cores | `true` | a shell pipeline | `sleep 0.1` |
| --- | --- | --- | --- |
| 4, 4 | 0.86, 1.12 | 1.01, 1.14 | 1.05, 1.06 |
| 16, 26 | 0.40 | 0.79 | 1.15 |
| 4, 26 | 1.16, **2.08** | 1.39, **2.22** | 1.08, 1.07 |
| 1, 26 | 1.60 | 1.41 | 1.04 |

So with cores to spare, commands of a millisecond or two are at the limit or just over it. That is not the keeper:
a slot stands empty while its result is saved and its next lease granted. In the two calmest rounds of another
trial, with its folders in memory, 4,000 commands on 4 slots took 2.3 s under `xargs`, 2.4 to 2.7 s as `sim` tasks
that do nothing, and 4.2 to 4.7 s as `exec` tasks: about the sum. More slots than cores should hide that wait. On a quiet machine
programs start faster, and a sync may not be, so the ratio there is still to be measured.

**What failed.** The test that tries to steal the credentials found that a program inherited whatever files had been left open
for its worker. And where the namespaces were refused, the keeper at first went on without them. But a refusal can come after
`unshare` has succeeded, in a namespace where nothing may work, so now the worker starts another.
