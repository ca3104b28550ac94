# One table of waits for inputs

**Problem.** A ready task whose input is out of reach must take no slot. Three mechanisms saw to that, each added for one bug: for partitions that are down, for stranded bytes, and for silent holders.
Each had its own table, timer and way to end. A fourth table queued their tasks again. The lists of suspects and samples were cut off at 64.

**Options.** No figure decided between them.

| | why not |
| --- | --- |
| Each wait has its own scout | 10,000 stranded files would send 10,000 tasks a minute to fail, for 15 s each |
| The keeper answers for stranded bytes too | Only a store's disk knows that, and no row does |
| One table keyed by what is missing, and one probe for each keeper | Chosen |

**The choice.** [A wait](../crates/os/scheduler/src/attempts/waits.rs) is for a partition's answers, all its bytes, a volume, or a set of files.
[The probe](../crates/os/scheduler/src/attempts/probes.rs) asks the keeper about the first three, and lets out one scout for the fourth. The existing tests ran unchanged.

**A wrong guess.** We took a scout's success for proof that the bytes are back. Once the waits took turns, a scout was soon one whose file had been replaced, and all the other readers then tried in vain.
A scout that starts with other files is now dismissed.

**Not done.** A task's inputs are still compared with the table when its turn comes, and not when it becomes ready: a backlog of millions must not hold names.

## What waits for a partition that is down

**While a partition has no majority**, a new job and new large files keep off it, once the map has called its
stores silent (three seconds) and the client has heard that (up to two more). A job that was open before has tasks there, which wait. Its submitter goes on with the
other partitions, and holds up to 1 GiB for that one. At the end of the file it waits only for `--timeout`; submit again then.
The names that this partition had [borrowed](../docs/architecture.md#names) from others wait too. Nor can anybody replace, move or delete a file
that its tasks had looked up in the minute before, or a directory on the way to that file. New names can still be made beside them.
A task whose files wait for the partition holds no slot, so other tasks go on. Only a job with 4,096 such commits on one partition, or 65,536 such tasks that have yet to start, starts no more there.
A command that waits for it keeps nobody from reading, and lets go of its other names. The cluster drops such a command after 10 s, and a client that still waits sends it again.
So one that has timed out can take effect for about 10 s more; or for five minutes, if it saves a file of over 64 KiB.
No directory spreads meanwhile.
A path needs the partitions that made the directories on it. Partition 1 has the names in `/`, but a directory at the top that another has made stays within reach without it.
In return, such a directory cannot be moved or deleted while its maker is down.

## The rules in detail

- A task whose input is on a partition that is down gives its slots back after 15 s. That takes about 5 s if the stores' processes have ended and their machines say so.
  The task then waits for `an input`. Other tasks that read files there wait without starting.
- If the partition is up, but the only good copy may be on a dead store, the readers of those files wait likewise. One of them tries again about once a minute, and all go on when it gets its bytes.
- The readers of a file that is replaced go on within about 75 s, or later if over 100,000 tasks wait on one partition.
