# A team's own directory

**This is a design. None of it is built**, and `team set` has no `--directory` and no `--bytes`. A check of paths alone would stop every command that we ship,
and would not stop a changed client. Users would take it for a boundary, so we did not land it alone.

## The routes

| route | names its target by | what a stranger can do today |
| --- | --- | --- |
| `Transact`, most steps | a path | anything |
| `Peek`, `InDirectory`, `List`, `DateDirectory`, `GetDirectoryTimes`, the locks | an inode | Inodes count up, so a stranger can list and change any directory without passing its top. A partition does not know a directory's ancestors |
| `Fetch` | an extent of a blob log | Read every small file, [by guessing checksums](checks.md#reading-by-guessing-checksums) |
| `LocateBlocks`, then `Get` | an upload's number | Read every large file |
| SQL | `files`, `directories`, `blocks.bytes`, `lineage`, `sys.*` | Read names, addresses and bytes |
| a task | its reads, its commit's steps, and what its worker looks up for it | The worker acts with its own credential |
| logs, Python values, commands | a job | Read whatever a team's task has printed or returned |
| `--reuse`, temporary outputs | a path, in a commit | Replace or delete through a job |

## The design

**Who may.** `ClusterMap::teams` already tells every store a credential's team. Add `directory` to `Team`, and one function, `Teams::admits(team, first_component)`.
A path is lexical, since only a mount follows links, and it does so by asking again. The root cannot be moved or deleted, and a team's directory itself is covered by its own name.

**Paths.** Check them where the store weighs a request, in `sockets/clients.rs`. That is before the log, so replicas need not agree on the map's version.
`Call` and `Read` get a method that lists the paths. The store logs a refusal as an event, at a bounded rate. `team set` waits until every store has the map, as `credentials revoke` does.

**Tasks.** Put the directories that are closed to a job into its `Steering`, and check them in `Plan`, where each first component is resolved for a start or a commit. Steering is in the log, so that is deterministic.
A part must start nothing until its job's announcement has come, because a growing job's share can overtake it. A worker lists input folders itself, so the start must also check the folders and outputs in the program's description.

**Inodes and bytes.** Three options:

| option | why, or why not |
| --- | --- |
| The directory's team in each inode's row | A rename into or out of the directory must rewrite a tree, or be refused like one across file systems. It does nothing for bytes |
| Encrypt a team's files, as [messages are](private-content.md) | It covers `Fetch`, `Get` and `blocks.bytes` with no change at holders. But existing files must be rewritten, and each writer must know beforehand where its file will go |
| **The store signs what it hands out** | Once any directory is closed, each `Node` in an answer to a submitter carries a MAC over the caller's team, the inode and the content. A request by inode, extent or upload must show it. `LocateBlocks` signs each place. Stores and holders check without a lookup |

The key can derive from the stores' secret, which passwords already do, and must reach separate holders. Signing the version of the teams' directories too ends all older signatures when one changes; the mount must then look its inodes up again.
Whoever has seen a file keeps its signature after the file is moved into a closed directory. That is like an open descriptor on Unix.

**SQL.** A query's process must get its caller's team. `directories`, `files`, `blocks`, `locks` and `lineage` leave out closed paths, and `sys.*` is refused to submitters once any directory is closed.
The dashboard's link has an observer's password, so a submitter must no longer be able to get one.

**Jobs.** Logs, values and command lines of a team's jobs must be closed to other teams too, or they leak what the files hold.

## What it will not cover

Observers, workers, holders and admins still read everything. A program runs as its worker's user unless the worker has `--run-as`, and then still beside other teams' programs and their cached inputs.
So teams that distrust each other need workers of their own. Mailboxes, and the names of top-level directories, jobs and tasks, stay open to all.

## The ceiling on bytes

No partition knows under which top-level directory its names lie. The cheapest way that we found is a periodic query of `files`, whose result sets an `is_full` flag in the map.
The check of paths then refuses steps for which `makes_names` holds, and lets deletions through. The team passes its ceiling by what it writes in one period.
