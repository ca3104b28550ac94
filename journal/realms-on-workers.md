# Keeping teams apart on a worker

**The problem.** A team's directory was closed at the stores, but its files lay open on each worker that ran one of its tasks: in the task's folder, and in the cache of inputs. The options were weighed by reasoning, and only the chosen ones were built.

A *realm* is the set of tasks that may read each other's files. Each team is one, since it may get a directory while its tasks run. Admins are one, and the submitters without a team share one. The lease names it, from the partition's map.

| option | verdict |
| --- | --- |
| Each keeper sees only its own task, and is handed the cache's entries | A program can take its keeper over, and keepers are used again. So a keeper may have nothing that its program must not |
| No cache for such teams | Each task would fetch its reference again |
| **A folder, a cache and keepers for each realm** | Chosen. The folder above them is one more secret, less the keeper's own part, so realms that come later are hidden too. All the caches keep to one limit |

With `--run-as` the guard is the files' modes, and all programs have one user.

| option | verdict |
| --- | --- |
| A mount namespace | `/proc/PID/cwd` leads round it |
| A user namespace, or Landlock, on top | Setuid programs and mounts would stop working, which is what `--run-as` is for |
| A user for each team | The programs would lose the user's own files |
| **A made-up first group for each closed realm** | Chosen. Only that group may enter the folder, and Linux lets no process look into one whose group differs |

**Costs.** A file that two realms read is cached twice. A worker keeps idle keepers for each realm. With `--run-as`, files that such a program makes elsewhere get the made-up group, and a FUSE mount without `allow_other` refuses it.

**What it leaves.** Nothing is hidden while no team has a directory, so a program that began then [can see later tasks](bugs/open/program-from-before-any-directory-reads-teams.md). Workers of one user with different scratch folders do not hide each other's. Landlock denies only reading, since a rule against writing would also cover all that is new in the folders above.
Programs still share a user, so one can disturb another through `/tmp` or the user's home. That includes the link in `/tmp` by which a long scratch path is shortened.
