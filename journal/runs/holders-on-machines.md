# The bytes run on separate machines

**The questions**, written before the runs. On one machine all holders share one disk and the loopback, so three things cannot be seen there:

1. Does each machine with a worker and a holder reach the customer's 75 tasks and 56 MB a second, with only three stores?
2. Does the rate grow with the machines, from 16 to 64?
3. Does a job survive the loss of a holder's machine, and a power cut of all, with every acknowledged byte?

**The machines** are virtual, with 4 cores each, and their network is a tunnel on those cores, with a round trip of 2 ms. Three run a store, one submits, and each of the others has a holder and a worker of 64 slots.
Processors differ by up to a factor of two. Each row is one run of `generate bytes` and `run`.

## The first build with holders

Before the runs, 16 machines all sent to three others at once. Each received 166 to 437 MB/s, 304 on the mean, and its disk wrote 1.3 to 4.1 GB/s.

| tasks | GB | seconds | tasks/s | plateau | stores, ms a task | holders | workers | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 30 | 26.9 | 1,488 | | 2.0 | 6.1 | 4.2 | verified |
| 80,000 | 61 | 51.2 | 1,564 | 2,400 | | | | |
| 60,000 | 46 | 49.8 | 1,206 | | 1.8 | 5.9 | 4.1 | with tasks spread over workers, under `perf` |
| 60,000 | 46 | 46.1 | 1,302 | 2,400 | 1.8 | 5.1 | 3.8 | the same job; the allocator never purges |

The plateau was at the links' limit from the first run. A third of each job was its tail. We guessed at large files, and were wrong: the last tasks each read thousands of files, one round trip after another.
Files of 8 to 64 KiB still went through the stores in this build. Page faults were 30% of a worker's profile, and copies 15% of a holder's.

**Faults.** Both used that build, with all folders on disks that drop unsynced writes.

- All 20 machines lost power with about 3,000 of 12,000 tasks done. After the restart the job ended, and `verify` read back all 5,356 remaining files. A file of 500 MB from before was whole.
- One machine of 16 was destroyed 13 s into a job of 60,000 tasks. The tasks done in each 3 s were 6,760, 7,290, 6,922, 6,787, 7,053, 6,629 and 6,679, so the loss does not show. 69 tasks ran again, none failed, and the job was verified.
  `node remove` then restored the third copy of 98 volumes, 453 MB, in 7.3 s.

## With read-ahead, and files of over 8 KiB on holders

This build was `2d5f68b4`. New machines received 196 to 501 MB/s when 16 sent at once, 318 on the mean, and their disks wrote 2.1 to 5.1 GB/s. With 64 they received 160 to 520 MB/s, 310 on the mean.
Every run was verified, with no rerun. No operator's query ran beside them.

| machines | tasks | seed | GB | seconds | tasks/s | p99 wait, s | stores, µs a task |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 120,000 | 11 | 91 | 44.6 | 2,692 | 30 | 1,240 over the three |
| 16 | 120,000 | 12 | 92 | 45.8 | 2,623 | 30 | |
| 16 | 120,000 | 13 | 91 | 47.0 | 2,553 | 29 | |
| 64 | 400,000 | 21 | 304 | 43.2 | 9,256 | 13 | 485 |
| 64 | 1,400,000 | 22 | 1,075 | 126.7 | 11,054 | 4.5 | 370 |
| 64 | 400,000 | 23 | 304 | 54.6 | 7,327 | 7.9 | |

The stores' time includes their rest, the verification and the deletion. It falls as the rate rises, since batches grow. Holders took 4.3 to 4.4 ms a task, and workers 2.6. No holder or worker passed 520 MB of memory.
After the terabyte, 226 GB were left in 17,893 volumes. Three seconds after `fs rm -r` the table `volumes` was empty, and at the next look, about 10 s later, so were the disks.

The third run on 64 machines was a fifth slower than the first, and we did not find out why. Two of the three stores called themselves starved and passed leaderships on, 18 times each, on 16 machines. That did not recur on 64.

**Not measured:** slow holders, small tasks beside the run, 500 holders, and other systems.

## The scripted checks

`scripts/check scripts` passed all 149 scripts and attacks at `9d641d44`, with large files on holders.
