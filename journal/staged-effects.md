# An attempt may stage what its stores have room for

**Problem.** A function that sent in a loop took all three stores from 140 MiB to over 1,500 in four seconds, past a `--memory-limit` of 1,050,
and again after each restart. Its effects waited in its lease for an outcome that never came. Yet a valid task may have a million effects of each kind, with
paths of 4,096 bytes: over 20 GB. So no fixed bound both protects a small store and allows every job file on a large one.

**Options.**

1. *A fixed bound.* See above. One of 2 GiB is kept beside the rule that was chosen, so that a runaway on a very large store still ends in seconds.
   What a task's own line names comes on top of it.
2. *A fixed share of the memory limit.* Sixteen partitions on a store would each get a sixteenth of that share, or together overrun it.
3. *Stage on disk.* The commit needs all of it in memory anyway, until that is built in steps.
4. *Stores measure, the leader logs, the kernel judges.* Each store says how much memory it has left. The leader puts half of the least
   into each entry, so every replica stops the same attempt at the same report. All partitions draw on the same memory, so the more they stage, the less each may. Chosen.

**A wrong guess.** At first an attempt that outgrew that room always failed. But a large submission fills the stores by design, and 212 of 256 valid tasks of 12 MB each
failed for what others had done. Now only an attempt that is also beyond an eighth of the memory limit fails. A smaller one is postponed, for a random time that
doubles, so that rivals come one after another. Within a partition the largest attempt is never the one that makes way, so some attempt always gets to its end.

**Another.** Effects that fit one report are never staged, and at first were not bounded either. But 3,000 tasks that ended together, each with 1,000 messages,
took the stores to twice their limit. On full stores, all attempts of a partition that are not light now share the room of one, and the rest are postponed. That job then peaks at 1,439 MiB.

**What cannot be refused is not started.** A record must be taken, so a full partition now tells the others, which hold back the tasks that would send to it.
Functions do not declare what they send, so a growing job is held back as a whole.

**Files** of any size are valid too. A task that wrote a petabyte filled every disk, was given back at no cost, and did it again. The worker now fails it
when an attempt after its first has saved blocks and then found the stores full for 15 s. That is a guess at blame: a large innocent upload can be caught twice too.

**Measured**, in development builds on a busy machine, with a memory limit of 1,050 MiB.

| | peak of a store | outcome |
| --- | --- | --- |
| one function that sends for ever, before | killed at 1,500 MiB | again at each start |
| 16 that send or spawn for ever, on 8 partitions | 1,042 MiB | all failed within 80 s; the worker peaked at 73 MiB |
| a function that spawns 200 of itself | 1,464 MiB | the stores start no more tasks, until the job is removed |

**Left.** That last peak is 39% over the limit, and close to the 1,500 MiB of which the limit is 70%. It passed within seconds, and what it consisted of was not looked into.
A follower that takes patches keeps its pages packed, and so reports more room than it would have as a leader. Staging counts as a row each directory that a
report *may* make. The commit itself is [still one piece](large-transactions.md).

## The rules on room in full

| on any replica | the partition |
| --- | --- |
| memory over `--memory-limit`, or free disk under `--disk-reserve` | refuses new jobs, files, renames and messages, and names the store. Tasks' uploads of large files wait. |
| memory an eighth over the limit, or free disk under half the reserve | also starts no tasks, and other partitions hold back tasks that would send to it. Running tasks finish. Of [effects](../docs/limits.md#a-tasks-effects) over 4 KiB the partition takes 2 MiB in all, and the other such tasks run again later. |

A holder refuses blocks that would take its `--disk-reserve`. Inside a store it stops at a quarter more than that, so that work without large files goes on.

You can always delete files and remove jobs, and work then resumes by itself. Deleting needs room for a new checkpoint, so each replica thread's largest checkpoint counts twice.

**Uploads.** Room is reserved before an upload of over 16 MiB, unless that is under a thousandth of the holders' capacity. A program reserves for all its outputs together, waits for room without end, and fails only if they could never fit.
A function reserves file by file. It might write without end, so if it holds a quarter of the capacity it waits only 45 s for more, or five minutes with a tenth. It then runs again, and fails the second time.

**Replicas.** A replica moves only to a store with enough memory, and room above the reserve. `status` names a store that declines, and the store is asked again every half minute.
A returning voter may use three quarters of the reserve to catch up; if that is too little, it stays behind and logs how much it needs. If the partition needs its vote, the voter takes only the rows,
and fetches files' bytes as deletions make room. Catching up leaves the last quarter of the reserve free, or 256 MiB if that is less.

**Memory.** A store that is short of memory evicts all saved rows and compresses the others, so its refusals mostly pass within seconds. A page of over 4 MiB stays in memory.
A full store stays within about a quarter above its limit, even while it starts, becomes leader, receives checkpoints or is queried.
