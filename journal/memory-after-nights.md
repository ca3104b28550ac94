# What removed nights leave in memory

**Problem.** A store's memory ended a fifth higher after the third night than after the first, though each night had been removed. A leak, or fragmentation?

**It is fragmentation.** We counted the bytes in use, around the allocator, through eight nights of 400,000 tasks on 2,000 workers, paced at 40,000 a second (`870ebbf`). After each removal one store had
124, 137, 137, 138, 142, 139, 146 and 134 MiB in use, while its anonymous memory went from 377 to 462 MiB. By the allocator's own figures, some 45,000 lasting objects
are spread over 2,600 pages, since each of 112 threads has its own for every size. Those of 12 to 80 KiB are the worst: about 700 of them, leaving out the commonest size, held 200 pages of 512 KiB.
Besides, the system fills purged holes again when it makes huge pages, which added tens of MiB at rest.
The disk levelled off: the three stores held 0.19, 0.24, 0.23, 0.31, 0.35, 0.33, 0.31 and 0.35 GB.

| on a busy machine, one run each | three stores' memory after each night, GB |
| --- | --- |
| as it is | 1.37, 1.37, 1.43, 1.46, 1.48, 1.53, 1.58, 1.55 |
| without huge pages (`MIMALLOC_ALLOW_THP=0`) | 1.02, 1.01, 1.13, 1.12, 1.17 |
| every thread forces a collection every 16 s (`112469e`) | 1.18, 1.24, 1.29, 1.33, 1.41, 1.41, 1.51, 1.47 |

The last is of later code, which had some 15 MiB less in use on a store, and without the forcing left 1.2 GB after one night of 300,000. So the guess that empty pages were to blame was wrong.

**Choice.** Neither, since both grow as fast as before. Doing without huge pages lowers the level by a quarter, but what it costs in CPU has not been measured on a quiet machine.
Fewer threads, or a source of their own for the buffers that last, would be the next things to try. Eight nights do not show where it levels off.

## What had been mended before

**Logs were kept, and no memory came back.** Three nights of 1M tasks left 1.9, 3.8 and 5.6 GB of logs, which were
purged only from 512 MiB a shard; an idle log was then purged from 64 MiB. Memory did not fall at all, so a store at
its limit would have stayed there. Of 640 MB, 210 were in use, half of that leaders' recent files, which now
expire. The allocator gave back only whole huge pages, and only while a thread allocated. Three nights of
500,000 tasks then left 0.97, 1.15 and 1.22 GB of disk and 1.43, 1.56 and 1.57 GB of memory, on the three stores
together. Much of that memory was the allocator's. Those nights wrote 4.2, 6.1 and 7.5 kB a task, at
falling rates; smaller batches are the likely cause, and that has not been shown.

**Idle threads kept theirs** (`bbbf2c6`). The disk was now the logs' files, kept to be written over: 1.0 and then 2.0 GB after two small nights.
A log at rest now keeps three files at most. Of a store's memory, 520 MB stayed after a night of 400,000 tasks, and 360 once its idle threads
tidied up too. Forcing a collection from one thread gave back nothing.

[The figures](runs/shapes.md#three-nights-in-a-row) have what is left today.
