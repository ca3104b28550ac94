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
