# Temporary outputs: a ticket goes round the partitions

**Problem.** A night writes 30 TB, and most of it is read once. `deletes` needs a task that comes after all the readers, which users must add and get right.
An output should delete itself when its declared readers are done. But a reader's line may come long before or after the writer's, on any partition, and a function can spawn readers. A job without such outputs must pay nothing.

| option | verdict |
| --- | --- |
| The submitter adds hidden tasks that delete | It must remember every read of the file, the tasks would need slots and would show in counts and digests, and growing jobs would need a second way |
| A counter for each path, on the path's hash partition | The cost does not grow with the partitions. But it needs a barrier after all partitions have declared their reads, and a folder's readers name other paths than the folder's |
| **Each output's ticket visits every partition of the job** | Chosen. A job that is wholly submitted gains no reader, so "no reader here" stays true, and no barrier is needed. Only readers that are not done matter, so nothing is recorded until the first ticket comes |

Only the last was built.

## Wrong first thoughts

- *Closing a growing job ends its submission.* A reader can spawn a reader on a partition that the ticket has passed. A lap without a wait does not rule that out either. Tickets therefore carry Mattern's counters. Without them, `readers_that_readers_spawn_are_waited_for` fails.
- *Delete by directory and name, wherever the directory is.* The night moves each sample's directory, and a later task may read the file under its new path. So a pending move holds the ticket, and an output that has moved waits for all readers of anything.
- *A temporary folder can go with all that it holds.* An independent check put another task's output into one, and lost it in silence. The commit now begins [a watch](removing-directories.md) on the folder, and the deletion needs that watch to last.
- *A failed job can end at once.* Its other temporary outputs would vanish after the report. It ends when every ticket that is left is held.

## Cost

A night of 200,000 tasks ran on 16 partitions with a test build, on a busy machine, in turns. In one copy all 400,000 outputs were temporary. This is the worst case: each directory moves, so each ticket makes two laps, and most wait for the job's end.
Every run was verified, also that the names were gone.

| | seconds | store µs a task |
| --- | --- | --- |
| no temporary output | 7.2, 6.6 | 121, 116 |
| all temporary | 12.8, 9.3 | 296, 281 |

So a visit costs about 3 µs, and the cost grows with the job's partitions.

**What is weak.** Nothing is deleted before the job is wholly submitted, and the submitter holds a long job back. A first pass over a regular file could count its readers ahead.

## A mark in place of asking

Format 13 spared an output that another job had yet to read, by sending its ticket through all other partitions. That lost outputs in three ways:
[after a move](bugs/moved-temporary-goes-before-another-jobs-reader.md), [after a join](bugs/temporary-goes-after-a-store-has-joined.md) and [by a mount's save](bugs/temporary-folder-takes-a-saved-edit.md). A job's end also waited for any partition that was down.
Format 14 marks each row of the output with its job, and refuses other jobs' reads and all edits. Nothing was timed.

| question | options | choice |
| --- | --- | --- |
| Where is the mark? | A field of every node costs 8 bytes for each file of the cluster. The boxed marks cost only temporary outputs | the boxed marks |
| Which rows of a folder? | Only its top would stop every step that has a path, but not a mount's save by directory | all. The commit has them all among its changes |
| The own job adds to the folder | The folder could stay, but its rows would then keep their marks for ever. The new file could go with it, which once lost a result | refused. For the same reason a folder cannot be moved |
| A file is moved | Refuse, or end the mark | The mark ends, since it is one row. That is also how users keep a file |
| A later job reuses the output | To refuse would stop every mended job at the outputs that the failed one has left. To run the writer again wastes its work, and fails the first job's readers | The later job takes it over. That is what replacing it by the same bytes would do, and it asks nobody |

A walk's trail cannot carry the mark, so a temporary input on another partition is borrowed instead.
Outputs from before the raise have no mark, and keep their detours.

A reader that waits for other tasks may start only when the output has gone, and then fails with "no such file", just as in the old bugs. So the submitter looks up the inputs of the waiting programs in a file's first block, and refuses the job at once.
To look at every block would cost a lookup for each input of every job. Later lines and Python's tasks fail at their start, with either error.

A mount at first learned of the mark only when it saved. `echo x >> file` then exited with 0 and changed nothing, since a shell ignores what `close` returns. An `open` for writing now fails with `EPERM`.
