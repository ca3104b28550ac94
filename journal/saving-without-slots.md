# No slot is held while a task saves

**Problem.** On 24 machines the median task of the bytes run held its slot for 310 to 390 ms, of which 110 were its work, and the machines idled for a third of the time.
Programs already left their slots before they saved, but without a bound, so [a machine with a slow link hoarded them](bugs/slow-worker-hoards-programs.md).

**The roofline.** 80,000 tasks of 110 ms on 1,536 slots need 5.7 s. At 390 ms they need 20 s, however fast the machines are.

## The rule

A task of any kind leaves its slots when its work is over and it has memory for its outputs. A `sim` task does so after its sleep, and a function once its large value has left the interpreter.
The rows go on counting those slots, and the worker asks for as many more reservations, as it did for programs. So no row or message has changed, and `verify` replays `started_at` to `ended_at` as before.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| What bounds the tasks without slots? | Their bytes, at what the process has saved in the last half second. One always may | The age of the oldest save | In its first second a slow machine would take ten tasks for each slot |
| | | A multiple of the slots | That is too many for a slow machine, and too few for four slots of programs |
| How does a long save count? | By its last half second's share | In full | One file of 100 MB would open the window of a machine that moves 1 MB/s |
| Does the partition hear of it? | No | A list of leases in each exchange | It needs a format, and every view of busy slots would gain a state. The price is that tasks which run may show as `reserved` |
| May a `sim` task save during its sleep? | No | | No program could |

These were reasoned, and no rival was built. An earlier session's vacated slots enlarge the reserve only as far as that session has yet to release them. Otherwise a worker that moved would take a hundred tasks that it could not start.

## What each change gains

These are single runs of `bench/wire-bytes`, with the folders in memory, on 12 cores of a host with a load of 80 to 100. All were verified.

| 12 machines, 8 partitions, links of 400 Mbit/s; 24,000 tasks of `bytes`, with a fifth of its sizes | seconds | tasks a second in the middle | sent for each byte |
| --- | --- | --- | --- |
| before | 15.8 | 2,163 | 1.70 |
| vacating, and prefetching for `sim` tasks | 14.7 | 2,406 | 1.67 |

The links are the limit there, so little was to be had. On real machines, 160 slots for 64 had given 16%.
The hoarding script's slow machine now holds up to 5 tasks where it held 52 to 85, and its job takes 19 s for 62 to over 90.

| 3 machines, links not limited; 6,000 tasks of 750 kB | seconds | the worker's CPU, ms a task |
| --- | --- | --- |
| before | 7.5 | 2.05 |
| vacating, on the worker's one thread | 9.0, in a run in which the holders' CPU too was half as much again | 2.39 |
| and transfers on two other threads | 5.8 | 2.36 |
| on four | 5.6 | 2.69 |

**Threads cost CPU**, about 0.3 to 0.6 ms a task in hand-overs. But one thread at 3.5 ms a task allows a real machine 285 tasks a second. A process gets half of its cores, up to four, or as many as its workers have.

**The cache** was one LRU, through which a busy worker writes 256 MB in a second. Now an entry that has been read once ages four times as fast as one that has yet to be read, and sixteen times as fast as one that was read again.
It was not measured by itself.

## Programs

A `sort` of 750 kB has not gained from this, since programs did all of it already: 346 and 341 a second. By `perf`, its 16.3 ms are 5.0 in the program, 3.1 in the holders, 2.5 in the transfers, 2.3 in the keeper, 2.3 in the replicas and 1.1 in the worker.
The keeper's profile is flat. Most of it is ext4, which takes the input and then frees two files. Zeroing its buffers is 0.1 ms, so that was left.
