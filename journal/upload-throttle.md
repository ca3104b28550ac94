# A worker uploads only as much as the stores take

> Since then, large files go [straight to holders](holders.md), and this code is gone.

**Problem.** In the bytes run, blocks were sent about four times, judging by the time that workers spent encrypting. A leader whose queue is full refuses
a block only after it has arrived, and the worker then sends it again.

**Options.** Only the second was built.

1. *The store stops reading the connection.* But reads share that connection, and a client takes two silent seconds for a dead link.
2. *The worker sends less.* A worker process lets whole files through a throttle, whose limit falls with each refusal and
   rises with each block that is saved. Chosen (`5bc4f69`).

**Measured** on a busy machine: 4,000 tasks went from 187 to 263 MB/s a store, and the workers' CPU was halved. The same change widened a file's window
from 4 blocks to 16, and the two were not timed apart.

**A wrong guess.** We expected more bulk partitions to help next. With 3, 6 and 12 of them, the last on 12 shards, `bench/bytes /tmp 12000` gave 289, 293 and 245 MB/s a store,
in one run each (`7c8702e` with `bbbf2c6`).
