# What the slow shapes and the slowest tasks wait for

All runs are on tmpfs, on eight favoured cores of a machine at a load of 150 to 330, unless they say otherwise. Like runs differ by up to a fifth. Those with a rate were verified.

## The slowest 1% wait for the submitter's first flood

**It was [no regression](night-cost.md).** In four nights of 1M, `ddf19c2d` had a p99 wait of 5.0, 3.8, 0.75 and 5.5 s. The later build had 5.0, 5.8, 0.79 and 0.79 in nights of 1.2M.
Every long wait came with a first second in which hardly a task ended. The submitter [holds back only while tasks end](submitter-pacing.md), and the first ones need several commits and loans, each behind the chunks that it sends.
So it sent 430,000 tasks or more at once, and their first stages were ready seconds before their turn.

**Choice.** Beyond its allowance, the submitter sends nothing while most partitions are late and still owe it answers. It waits only for its own calls, so it cannot wait for tasks that it has not sent.
A pause at the start was rejected by reasoning: it would cost a shuffled file its whole length.

| in turn: without; with | thousand tasks/s | store µs | p99 wait, s |
| --- | --- | --- | --- |
| `night`, 1M | 60, 70, 74, 57; 65, 72, 72, 64 | 69, 64, 59, 66; 62, 59, 59, 61 | 7.6, 3.9, 1.0, 3.1; 0.69, 0.59, 0.56, 0.56 |
| `shuffled`, 400,000 | 27, 55, 61; 48, 60, 60 | 161, 70, 64; 86, 64, 67 | 6.3, 1.6, 1.9; 1.2, 1.7, 1.6 |
| scattered deletions, 300,000 | 17.6, 15.5; 16.6, 18.0 | 304, 315; 299, 279 | 12 to 15 in all |
| `dependent`, 800,000 | 212, 215; 207, 212 | 16 in all | |
| `chain`, 800,000 | 117, 103; 112, 101 | 27, 32; 31, 36 | |

`submit` of 1M with no workers took 1.3 to 1.6 s without it and 1.4 to 1.5 with it, on tmpfs and on the disk. `chain` may lose 2 to 4%. Nothing ran on 32 quiet cores, or across a long round trip.

## `all-to-all` and scattered deletions wait for their leaders' threads

**They were not made faster.** On all 32 cores, beside other work, each of the 16 leaders' threads ran for 2.7 to 3.7 s in `all-to-all` of 300,000, and for 3.7 to 4.8 s in the scattered deletions. The followers' threads ran for under 1 s.
So those threads allow about 80,000 and 60,000 tasks a second, which is near [what a quiet machine made](following-names.md). Sixteen threads and their sockets are the twenty cores that were busy.

The three suspects are cleared. No one partition stood out for long, and the submitter was 40,000 tasks or more ahead. `fetches_enough` does hold the scattered job back, at 256 parked transactions, but only once the streams lag.
That stop and go makes the swings in its rate.

| share of the replica threads' samples | `all-to-all` | scattered deletions |
| --- | --- | --- |
| commits | 29% | 20% |
| messages about names | 12% | 21% |
| finding inputs | 12% | 10% |
| pushes; making entries | 6%; 5% | 5%; 5% |
| within those: `Tree::find`; copies | 25%; 9% | 25%; 10% |

No step has enough to double the rate. What is left to try:

- *More leaders.* 24 partitions would give each replica thread of a 32-core machine one. On eight cores, which are full anyway, six partitions were slower than four: 22,900 and 21,600 against 24,200 and 26,300. It needs 32 quiet cores.
- *Fewer tasks that fetch.* A bound of 512 instead of 4,096 gave the scattered job 19,100 and 19,700 a second, against 17,700 and 17,100. It was not kept, for [the old reasons](thrashing.md): it caps the rate where round trips are long. A slower growth toward the bound gained nothing.

## Not measured: the stores' bytes, and the operator's query

By the code and the kernel's counts, a task logs about 0.8 kB of calls, which lz4 shrinks, and 0.75 kB of files. Two followers get that, and a delta of 0.13 kB. Its worker gets about 1.5 kB of inputs, mail and work.
That is nearly all of the 5.5 kB, and we saw nothing cheap to drop.

A query's epoch already passes the leaders' queues. It waits for the entries in flight on the slowest partition, and [cannot do without that commit](snapshots.md#where-a-query-waits). Its median was 280 to 440 ms in these nights.
