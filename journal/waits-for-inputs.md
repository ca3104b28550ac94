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
