# Names leave the commit: claims and handles

**Status.** This is a design. Its first stage is [a patch](spikes/names.patch), and is not in the product. [Placing tasks with their names](following-names.md) and [planning less](planning-once.md) were built instead.

**Problem.** Partitions negotiate at run time what the job file already says. For each foreign input a task is planned, parked, sent on a [walk](walks.md), queued again and planned again, and the home keeps a reader bit.
These are the stores' µs a task in one profile each, after [inputs were enclosed](enclosing-inputs.md). The machine's load was over 120.

| | all threads | replica threads | of those: trees | the file service | copies and allocator | codec |
| --- | --- | --- | --- | --- | --- | --- |
| `night` | 58 | 41 | 6 | 3 | 8 | 3 |
| `skewed-shuffle` | 105 | 84 | 14 | 7 | 15 | 6 |
| `overwriting` | 201 | 169 | 40 | 17 | 25 | 11 |
| `monorepo` | 228 | 190 | 57 | 34 | 26 | 9 |

No symbol has more than a fifth of any row, so there was nothing cheap to remove. The night's names are mostly on their tasks' own partitions, and all its trees and file code come to 9 µs.
So this design is for the other shapes. The night needs flat exchanges and columns.

## What was considered

None of these was built. The reasons come from reading the code.

| idea | why not |
| --- | --- |
| The submitter binds each read to the last earlier line that writes its path | Lines come in any order, directories move, and a later line or a client may change the name. A wrong binding would be a wrong result |
| A writer sends all its outputs with the news that it is done | A shuffle's writer has many outputs and many followers, so that is quadratic. Readers behind a barrier have no edge to their writers |
| Handles are only pushed at the commit | In a wide job the writer is often done before its reader's line has been submitted |
| Trails are pushed, under today's reader bits | Bits expire after 4 to 8 s and are numbered by their readers. It would save the parking, and none of the rows |
| Names are lent ahead by the file | A loan costs more than a bit, as [the walks' spikes](walks.md) showed |
| A table of claims, with messages of its own for recalls | Loans already have recalls, wound-wait and rules for outages |

## Stage 1: handles under a claim

**The submitter only guesses. The stores prove.**

- A *claim* is a mark on a directory's row. It is set when a task makes the directory, and never again. It says that names have only been added beneath.
- A transaction that removes, moves or changes an older name beneath the directory clears the mark in the same step. So it needs that row exclusively, and the recall of its loans is the recall of the claim. The job's own tasks are treated like anybody else.
- The submitter remembers the latest writer of a million paths. For a read of one, it puts a *request* (path and reader) into the writer's next chunk. Requests do not count toward a chunk's size, so a resumed submission cuts the file alike.
- The writer's partition really looks the path up: in the plan of the writer's commit, or at once if that is over. It waits for no name. It sends the reader a *handle*: the path's hash, the claim's inode, and the file's inode, content and time. That travels ahead of the news that the writer is done.
- A reader with a handle looks at one row, the claim's, when it starts and when it commits. Without a handle, or once the claim has ended, it walks as today. If it finds the same file, it does not run again.

**Why it is right.** The path named that file at an instant when the claim stood. The claim still stands at the reader's commit, since the reader has its row at hand. Any change in between would have cleared it. A wrong guess gives no handle, or one for a path that the task does not read.

Three cases need care, and the patch has them.

- A claimed directory that is moved loses its claim, or it could be changed elsewhere and moved back.
- A directory that is moved *into* a claimed tree ends the claim. A mount may go on writing in it by inode, under its old path.
- A task takes no more handles once it has started. A replica without the path cache must validate by the same rows as one with it.

Lineage is untouched, since a handle has the inode and the lease has the paths. A check of a team's directory must also go into `claim_over`, which is where this route resolves a path's first name.

**The price.** The first deletion beneath a claim needs the claim's home and every partition that has borrowed its row. If one is down, that deletion waits, where today it would need only the readers of that one name.
And a job that deletes or moves other tasks' files gains nothing. The submitter stops asking at the first such line, so the night pays nothing either.

**Tested.** The patch's five kernel scenarios pass, once. 120 seeds of `--remakes` pass, and the planted bug `KeepClaim` is caught by the first seed. No other tests were run, nor Clippy, and only the kernel and the simulator were checked with all their tests.

**Measured, and the gain is small.** These are single verified runs of 300,000 tasks on tmpfs, with a switch in the submitter, at a load of 170 to 200.

| store µs a task; worker µs | without handles | with |
| --- | --- | --- |
| `skewed-shuffle` | 128; 45 | 115; 39, and 104; 34 in a later run |
| `monorepo` | 299; 65 | 287; 68 |

The workers' time moved as much as the stores', though handles do not touch them. So these runs do not show a gain beyond the noise, and certainly none of two times.
In a profile of the shuffle, the code for walks' messages and trails had fallen to a quarter or less, so most handles arrived. But a request and a handle cost codec, log and rows too.
We guess that `monorepo`'s requests come late, when the writer's partition no longer has the directories at hand. A table of outputs by (writer, ordinal) would cure that, and would make the requests a few bytes instead of a path.

## Stage 2: names are filed after the commit

A commit that makes a foreign name asks its home only to learn that the name is free, and what its directories' inodes are. To skip that, somebody else must know both.

- The claim becomes *exclusive*: a stranger's new name ends it too. That is the test that a [watch](../crates/os/files/src/transaction/plan/paths.rs) makes in `pass_watch`.
- The submitter keeps an exact set of 128-bit hashes of the job's files and directories. It marks a task *proven* if its paths are new, and no file is in a directory's place. It numbers the directories within a range of inodes that the job reserves, and gives each its first writer's partition as home.
  Here the submitter is trusted, but only for names beneath its own job's claim. At a line that it cannot prove, or when its set is full, it ends the claim and waits for that before it sends the line.
- A proven commit checks the claim, makes its files' inodes as today, and sends each home one sorted batch an entry. The home makes missing directories. A snapshot shows the batches in transit, as it shows `Return`.
- A partition returns its loan of the claim's row only when its batches have been confirmed. So whoever ends the claim finds every name at home, and the job goes on by name.
- A lookup that finds a name is right, since names are only added. A miss or a listing beneath an exclusive claim is not final until each holder of the row has confirmed its batches. That is one round of messages, and does not end the claim.

## Stage 3: declared renames and deletions

A deletion may leave the claim standing only if no task that holds a handle to that file can still commit. That is a fact about the graph, so it needs the submitter's proof.

- For each path the submitter keeps its latest version, and the tasks that have used it. It accepts a rename or a deletion if the search of `reach.rs`, with a small budget, shows that all those come before the task. A later line that uses the path must be shown to come after it. A directory's move is a use of all beneath it.
- A line that cannot be proven ends the claim first, as in stage 2. So a file in random order simply runs as today.
- A handle is then for a version, and so is given only in the writer's commit or from a table of outputs by (writer, ordinal), and no longer by a late lookup.
- Changes to one name come from different partitions, on different streams. So each carries the name's version number, and the home holds back one that is early. With that, a lookup from outside must always flush first.

Shapes whose only reader deletes the file gain least: the walk already brings an exclusive loan, and `read-and-delete` costs 89 µs.

## Checks

The simulator's `--remakes` was written first. It is in the product now, so leave `crates/testing/sim` and `docs` out when you apply the patch. Half of its jobs overwrite, swap, delete and remake a few names, with their lines in any order, and with conflicts ordered only through other tasks. They must give the one right digest.
The others are melees beside a client that replaces their files and swaps their directories. In half of those the job itself only adds names. Tasks and client together must be linearizable.

## Next steps

1. Apply the patch. Most of its files are tests that gain one field. Run all the kernel tests, and sweeps of `--remakes` with `--raise` and `--moves`.
2. Measure it on `skewed-shuffle`, `monorepo` and `foreign-reads`, with `Planner::writers` set to `None` as the control. Count the walks that remain. Use a quiet machine. Then try requests by (writer, ordinal). Stop if that saves less than a fifth, since the later stages rest on it.
3. Have the repair after an unsafe recovery clear every claim. The patch does not, so a handle could outlive its name there.
4. Decide on the price above. Ending a claim when its job ends would spare later deletions.
5. Claim directories below the top, or no job in a team's or another existing directory gains. Claim the highest new directory above all of the job's outputs, keep its depth in the path cache's read sets, and stop walks there.
   One hole must be closed first: a directory above the claim is moved away, a mount writes by inode under the old path, and the directory is moved back.
6. Put `Pending::handover` among the rare fields, so that no row grows, and add it and `only_adds` to `docs/sys-tables.md`. Add the fields to format 14's fixture.
7. Stages 2 and 3. `overwriting`, the night and a shuffle that deletes gain only from the third.

[A second patch](spikes/names-switch.patch), on top of the first, has the switch with which handles were measured.
