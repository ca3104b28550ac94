# Two bulk partitions a store, and uploads go where the least is waiting

> Since then, large files go [straight to holders](holders.md), and this code is gone.

**Problem.** The bytes run got 54 to 61% of the link on three stores, and 33% on twelve, with all slots busy and the stores a third idle.

**How it was found.** The workers' sockets had nothing waiting, and the disks were half idle. So we timed each wait in a worker, with a patch that was not committed. A file waited one to three seconds at
[the throttle](upload-throttle.md), and a block about 250 ms at *every* bulk partition, which is the time that its full queue of 16 MiB takes at 65 MB/s. Even to look a block up took 120 to 160 ms, since that waits for
the followers too. A partition has one connection to each follower, whose round trip grew from 2 ms to 5 and more under load, and that was all that a store's one partition could carry.
Plain sockets show the same: three machines received 295 to 323 MB/s each with one connection between two, and 414 to 440 with eight.

**Options**, on twelve stores with 50 GB, one run for each figure, not verified. The link was 395 to 462 MB/s.

| bulk partitions a store | an upload goes to | a worker's connections for blocks | MB/s written by a store | worker ms a task |
| --- | --- | --- | --- | --- |
| 1 | any partition | 8 | 184, 186 | 5.0, 6.6 |
| 1 | that with the least waiting | 8 | 198, 197 | 4.7, 4.9 |
| 4 | any | 8 | 226 | 4.4 |
| 4 | that with the least waiting | 8 | 239, 265 | 4.2, 3.8 |
| 4 | the same | 32 | 281 | 2.6 |
| 2 | the same | 8 | 271 | 4.1 |
| 2 | the same | 32 | 290 | 2.5 |

The loser of the second column is the parent of `3ce2077`. The others are a flag and a constant.

**Choice.** The last row (`3ce2077`, `91353a7`). Two partitions use both of a store's bulk shards, and so twice the connections. With 8 connections and 12 stores, a store saw a hundred handshakes a second; with 32, ten.
Stores that share a machine keep one partition each, since there a second [gained nothing](upload-throttle.md), and each costs a little when idle. Several connections for one partition would need entries to be put back in order, and were not built.

**The price.** A faster store now gets more of the bytes, so disks of one size fill unevenly while they are the limit. Beyond 32 stores, workers open connections anew as before.

**Wrong guesses.** We were sure that the slowest of twelve machines set the pace, since each got an even share, and built the choice of partition first. It gave 7%. Earlier, more connections had been
tried alone and dismissed, and more partitions had been tried on one machine and dismissed. Each was hidden by another limit.
