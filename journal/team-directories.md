# A team's own directory

One submitter could read and delete another's files. A check of paths alone would stop the commands that we ship, and no changed client, since most routes name their target by a number.

| route | names its target by | now |
| --- | --- | --- |
| most steps of `Transact` | a path | The store's guard refuses it before the log |
| `Peek`, `InDirectory`, `List`, a directory's times, `SetLocks` | an inode | needs a ticket |
| `Fetch` | an extent, [whose checksum can be guessed](checks.md#reading-by-guessing-checksums) | needs a ticket |
| `LocateBlocks`, `NoteBlocks`, linking an upload | an upload's number | needs a ticket |
| `Get`, at a store or a separate holder | a place | needs a ticket, which covers the block's pieces too |
| a task | its reads, its program's folders and its commit's steps | The scheduler checks them by the same functions, with the partition's copy of the map |
| what a function opens | a path, which its worker asks for | The worker asks in the job's name, always. At first it did so only if some directory was closed when the task began |
| logs, values, errors, lineage | a job | The read is signed, and the viewer must be able to read all that the job can |
| SQL | anything | Views leave out closed paths and jobs, and `sys` is refused |
| copies of outside outputs | `/.outside/…` | It is closed to all submitters, and only a program's commit may write there. We first kept a team's copies in its directory. An earlier job of another team could then replace a later job's object, and a job lost its copies when its team got the directory |

## Numbers

| option | why, or why not |
| --- | --- |
| The team in each inode's row | Closing an existing directory must rewrite its tree. It does nothing for bytes |
| Encrypt a team's files, as [messages are](private-content.md) | Existing files must be rewritten, and each writer must know beforehand where its file will go |
| Each request also gives the path, and the store looks that up | A lookup for each read, and an open file no longer survives a move |
| A ticket inside each `Node` | A node grows from 56 to 64 bytes in every cluster, and every pattern on `Content` changes |
| **Tickets beside the frames** | No row changes, and no caller knows of them. The driver keeps the last million, and a client that lacks one looks the path up again |

A ticket is a keyed hash. It is not bound to a caller, since whoever could pass it on could pass on the bytes.
Tickets for bytes never end, because bytes never change. Those for directories end whenever any team gets a directory.

A ticket must also end when its directory moves into a team's. To end all tickets at each such move would let one team make every mount look its directories up again, ten times a second.
So that move is refused, as across file systems. Files move freely.

We first meant to derive the key from the stores' credential. Stores would then disagree while that is replaced, and holders would need another way to get it. So it is in the map, and submitters get the map without it.

The key is drawn with the first directory, so a client has no ticket for what it looked up before. It looks the path up again, which fails if the file has been moved.
A key from the start would mend that one moment. It was not built, since every submitter of every cluster would then pay for tickets.

The guard decodes an answer to find its numbers, so it must know which procedure gave it. Three ways around that came up in the design:

- Two requests with one id. A guarded connection's ids must rise.
- The saved answer of an earlier call, which may have a closed directory's node. So a stranger's `Stat` of the directory itself is refused, and a mount makes up an entry of mode 0. A call from before the last closing gets no ticket for a directory.
- The saved answer of *another procedure* under the same call id, read as nodes. We found no call of a submitter whose answer has enough chosen bytes for that. **Nothing enforces this for a procedure that is added later.**

`FindConflict` and `HasHadWriter` need no ticket. They tell whether an inode number is locked.

## The ceiling on bytes

No partition knows under which directory of the root its names lie, and a deleted tree is freed by inode. A sum kept by commits would need the team in every row.
So the leader of partition 0 queries `teams.bytes`, and sets a flag in the map when a directory fills or empties. It rests ten times as long as the query took, and at least half a second. [Each team is counted apart](bugs/one-teams-tree-lifts-all-byte-ceilings.md).

The guard and the commits first refused every write by that flag. Neither knows what a write replaces, so a full team could not shrink a file.
Now the plan of a transaction adds up what it adds and frees, and refuses only growth: any if the flag is set, and otherwise more than the whole ceiling. A parked call does not know its caller, so admins are refused too. A refused upload has already been sent.

A mount fails a script's next change after any refused save, since the shell has not seen the error. We kept that for a full team: it is what saves `a` in `gzip <a >b; rm a`.

## Refusals in `events`

A store sees every refusal in the connection's outbox. It tells partition 0 of the first of each kind at once, and sums up the repeats each minute. A reason names no path, so the kinds are few, and all may read them.
Refusals and operators' commands each have a ring of their own. Otherwise 2,048 tiny jobs would push them out.
SQL tells of each refused statement singly, so a client that repeats one can push other refusals out. Separate holders log no refusal. The events of an upgrade, a restore and an unsafe recovery do not say who asked.

## Three later leads

**Rescued directories.** A directory that has lost its name has also lost all trace of its team. So a name in the root that begins with `lost+found-` is closed to all submitters while any team has a directory, as `/.outside` is.
To put each such name into the map would leave it open until partition 0 had heard. The test gives a directory that name by a move, and the kernel's scenarios show that a recovery gives it.

**Task ids.** `files.job` and `files.writer` now know only the jobs that the viewer may see, like the other views. A job's flaw quotes its tasks, and came by four routes: the view, `GetJob`, `ListJobs`, and `OpenJob` under a name that exists. All use `Job::shown_to`.

**A stranger's lock** outlasts the closing, as it outlasts `chmod` on a local disk. `a_lock_outlasts_the_closing_of_its_directory_as_on_a_local_disk` shows both, and that revoking the credential frees the file. Two rules would end it, and neither was built:

| rule | why not |
| --- | --- |
| A renewal needs a ticket from after the last closing | Whoever had locked a file that has since been moved or deleted, in any directory, could get no new ticket. That lock would pass on under a live holder |
| A renewal is refused if its path is closed | The holder chooses that path, and a long one has lost its top |

[Measuring slot time exactly for shares](spikes/exact-slot-time.patch) was written, and left out: the shares held without it.
