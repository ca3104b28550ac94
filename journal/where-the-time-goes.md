# Where the time goes

**The questions**, written before the runs. One machine cannot answer them, since its nodes share cores, a disk and the loopback.

1. At its full 40 million tasks on 2,000 workers, how far is the rate run from the least time of its machines? Are they busy, waiting, or held up by a tail?
2. The same for the true bytes, before and after stripes.
3. Does the bad night hold on a thousand nodes, at four fifths of their capacity? What breaks first?
4. Added after a slow run on a broken network: on sound machines, are stripes slower than `ddf19c2d`?

**Method.** [`bench/time-sheet`](../bench/README.md#time-sheet) reads Linux's counters on every machine each second, and asks SQL for the tasks' times. Each table is one run, with three replicas, fsync, TLS and the operator's query.
The machines are virtual, with 4 cores each. Their network is a tunnel that runs on those cores, and is nearly all of *others' CPU*. With plain TCP among sixteen, each sent and received 440 MB/s (260 to 600) for 2.4 cores.
A disk wrote a burst of 2 GB at 2.6 GB/s or more. Their processors differ by up to two to one. A task's times are from two partitions.

| run | build | took | the limit | times the limit | the machines mostly |
| --- | --- | --- | --- | --- | --- |
| the rate run, full size | `ddf19c2d` | 125 s | 34 s | 3.6 | computed and sent |
| | `b7b1f2df` | 141 s | 34 s | 4.1 | computed and sent |
| the true bytes, 1/160 of the night | `b7b1f2df` | 55 s | 19 s | 2.9 | sent |
| the true bytes, 1/200 of the night, on slower machines | `ddf19c2d` | 67 s | 13 s | 5.0 | computed and sent |
| | `842bd6b7` | 51 s; 56 s | 13 s | 3.8; 4.2 | computed and sent |
| the true bytes, a tenth of the night | `842bd6b7` | 198 s | 40 s | 4.9 | not measured; tasks waited in full slots |

## The rate run at `b7b1f2df`

Sixteen stores, sixteen machines with 2,000 workers of 64 slots, and four submitters. It was verified.

**The limit is 34 s**: 40 million sleeps of 110 ms on 128,000 slots. The stores must send at least 3.5 kB a task, for two copies, the mail and the reads, which takes their links 20 s.
Their 64 cores need 19 s, for a floor of 11 µs a task and 19 µs of tunnel. The disks need 3 s.

40,000,000 tasks and 30 GB took 141.5 s, or 282,701 tasks a second. Tasks held 25% of the slots' time. The machines sent 7.1 kB a task, or 9.42 for each byte written, and read 0% of large inputs locally.

| seconds until | half of the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| submitting | 125.9 | 137.9 | 137.9 | node33 |
| running | 141.0 | 141.4 | 141.5 | node19 |
| recording | 141.0 | 141.4 | 141.5 | store-8 |

| a task's ms | mean | median | p99 |
| --- | --- | --- | --- |
| ready to leased | 14 | 0 | 286 |
| leased to started | 40 | 29 | 180 |
| started to ended | 111 | 111 | 200 |
| ended to recorded | 57 | 31 | 389 |

| machines, to the 90% | computing | our system calls | others' CPU | stolen | idle for the disk | idle | least idle | disk busy | MB/s sent: mean; most | received | written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 with store | 24% | 15% | 29% | 7% | 2% | 23% | 16% | 25% | 98; 137 | 104; 108 | 95; 99 |
| 16 with worker | 14% | 3% | 12% | 7% | 0% | 65% | 39% | 0% | 23; 26 | 21; 24 | 0; 1 |
| 4 with submitter | 7% | 2% | 4% | 3% | 0% | 83% | 78% | 1% | 16; 16 | 0; 0 | 0; 0 |

| µs a task | running | waiting for a core |
| --- | --- | --- |
| store/replicas | 50.4 | 62.6 |
| worker/workers | 37.2 | 8.8 |
| store/writer | 13.4 | 17.9 |
| store/sockets | 12.9 | 31.9 |
| store/deltas | 6.7 | 7.1 |
| submitter/tablestack | 4.2 | 1.5 |
| store/saver | 3.8 | 3.7 |

**There is no tail.** The last machine ended 0.1 s after the 90%, since it had one of the last job's last tasks. The stores' machines were busy for three quarters of the time, and their threads waited for a core longer than they ran.
So each must get less to do. Two fifths of their busy time is the tunnel: they send 5.5 kB a task and write 5.4, for 1.1 kB of files and mail.

**`ddf19c2d` was faster**, at 321,000 a second on the same machines and files. That run was not verified. Its stores were idle for 17% of the time, and a task took 161 ms from its end to its record. Two causes are ours:

- One store led three partitions and another one, since [the map partition counted as a leadership](even-leaders.md). The first sent 138 MB/s, and the second 51.
- [The limit on unfinished tasks](pacing-by-delay.md) may give up 8% of the rate.

## The true bytes at `b7b1f2df`

Three stores, and 29 machines with a holder and a worker of 64 slots. It was verified. This is before stripes.

**The limit is 19 s**: 1.25 bytes for each byte written, over 29 links. With three copies it is 30 s. The slots need 15 s, and the cores 17.

250,000 tasks and 193 GB took 55.0 s, or 4,547 tasks a second. Tasks held 87% of the slots' time. The machines sent 2015.8 kB and 58.19 packets a task, or 2.61 for each byte written, and read 50% of large inputs locally.

| seconds until | half of the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| submitting | 0.7 | 0.7 | 0.7 | node32 |
| running | 53.1 | 54.3 | 55.0 | node20 |
| recording | 54.2 | 55.0 | 55.0 | store-1 |

| a task's ms | mean | median | p99 |
| --- | --- | --- | --- |
| ready to leased | 2053 | 211 | 37264 |
| leased to started | 102 | 53 | 402 |
| started to ended | 345 | 280 | 1340 |
| ended to recorded | 28 | 23 | 99 |

| machines, to the 90% | computing | our system calls | others' CPU | stolen | idle for the disk | idle | least idle | disk busy | MB/s sent: mean; most | received | written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 with store | 19% | 10% | 23% | 4% | 3% | 40% | 37% | 33% | 14; 15 | 17; 19 | 30; 32 |
| 29 with holder and worker | 13% | 15% | 36% | 12% | 6% | 19% | 18% | 50% | 325; 387 | 323; 408 | 390; 479 |
| 1 with submitter | 0% | 0% | 3% | 5% | 0% | 92% | 92% | 0% | 1; 1 | 0; 0 | 0; 0 |

| µs a task | running | waiting for a core |
| --- | --- | --- |
| holder/sockets | 4202.3 | 17731.9 |
| worker/workers | 2602.5 | 2330.8 |
| store/replicas | 517.3 | 383.7 |
| store/writer | 124.8 | 107.8 |
| store/sockets | 81.4 | 133.9 |

The tail is 0.7 s. The machines sent at three quarters of their links' speed, so they must send less. A task also kept its slot while it sent, for 234 ms beyond its sleep, and the slots were 87% full.
The machines with the most stolen time ran half as many tasks as the others, and ended with them.

## The true bytes at `842bd6b7`

This build has stripes, and the changes for locality and busy holders. The plan was the whole night, as eighty jobs on 232 machines, with sixteen stores of 8 cores and four submitters. **Three things went wrong.**

- Seventeen machines could not be set up, two stores among them. Those two were replaced, and then lacked links to up to thirty machines for much of the run. 216 machines took part, and some of them lacked links too.
- At the rate that this gave, the night would have cost more machine time than we had to spare. We stopped after eight jobs.
- We gave the machines back before noticing that their counters had not been fetched. So what they did with their time, and the bytes that they sent, are unknown.

**The limit is 40 s**: 1.25 times 3.05 TB over 216 links of 440 MB/s. The slots need 32 s. Four million tasks took 198 s, which is 20,200 a second, or 94 for each machine. Five ran again, with one lost worker.
The operator's query was right 178 times of 178. **The run is not verified**: no `verify` had ended when we stopped, about 90 s after the first began.

| seconds until | half of the machines | 90% | the last |
| --- | --- | --- | --- |
| running | 187.6 | 189.5 | 197.6 |

| a task's ms | mean | median | p99 |
| --- | --- | --- | --- |
| ready to leased | 2,963 | 149 | 47,663 |
| leased to started | 91 | 56 | 391 |
| started to ended | 490 | 403 | 1,931 |
| ended to recorded | 67 | 54 | 256 |

Every slot was leased whenever we looked, and a task held its slot for 380 ms beyond its sleep. Half of the large inputs were read locally, as before those changes. The slowest machine ran a ninth of the median one's tasks.
**We feared a regression.** Release 0.2 made 130 tasks a second on each of 256 sound machines, and `b7b1f2df` 157 on each of 29. A stripe waits for the slowest of six holders, where copies waited for three, and a writer is now more patient.
The broken links and slower processors are the other suspects. The next runs show no regression on 32 machines. On 216 that is still unknown.

### Against `ddf19c2d`, on 32 sound machines

There were three stores. Some of these machines had older processors, and their links were not measured, so **the limit of 13 s** assumes the others' 440 MB/s. The builds ran one job file in turn: new, old, new.

| | tasks a second | sent for each byte | packets a task | CPU a task: holders and workers; stores |
| --- | --- | --- | --- | --- |
| `842bd6b7` | 3,895, and 3,545 | 1.64 | 46 | 10.7 ms; 750 µs |
| `ddf19c2d` | 2,993 | 2.86 | 63 | 11.5 ms; 1,140 µs |

That is 1.30 and 1.18 times the rate. Only the last run was verified. That took 56 s, and we had cut the others off at 40. So the slow `verify` above was probably no fault. These are the first run's tables.

200,000 tasks and 151 GB took 51.4 s, or 3,895 tasks a second. Tasks held 83% of the slots' time. The machines sent 1242.5 kB and 45.56 packets a task, or 1.64 for each byte written, and read 70% of large inputs locally.

| seconds until | half of the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| submitting | 0.8 | 0.8 | 0.8 | node35 |
| running | 48.8 | 49.7 | 51.4 | node32 |
| recording | 50.8 | 51.4 | 51.4 | store-1 |

| a task's ms | mean | median | p99 |
| --- | --- | --- | --- |
| ready to leased | 1852 | 87 | 36666 |
| leased to started | 93 | 62 | 391 |
| started to ended | 416 | 307 | 2002 |
| ended to recorded | 54 | 47 | 168 |

| machines, to the 90% | computing | our system calls | others' CPU | stolen | idle for the disk | idle | least idle | disk busy | MB/s sent: mean; most | received | written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 with store | 16% | 10% | 21% | 7% | 4% | 42% | 39% | 34% | 11; 12 | 11; 11 | 19; 21 |
| 32 with holder and worker | 17% | 17% | 31% | 8% | 10% | 17% | 8% | 63% | 160; 196 | 159; 191 | 236; 266 |
| 1 with submitter | 0% | 0% | 2% | 0% | 0% | 98% | 98% | 0% | 0; 0 | 0; 0 | 0; 0 |

| µs a task | running | waiting for a core |
| --- | --- | --- |
| holder/sockets | 6042.4 | 22890.2 |
| worker/workers | 4614.4 | 2257.0 |
| store/replicas | 554.2 | 366.1 |
| store/writer | 131.0 | 103.2 |
| store/sockets | 67.0 | 100.8 |

**The bottleneck has moved from the links to the cores.** The machines send 43% less for each task, and only 160 MB/s, but are as busy as before. The tunnel still takes 31% of them, for 46 packets a task, and a holder's threads wait four times as long for a core as they run.
The tail is 1.7 s. What stands in the way is the number of requests and packets, which [convoys](busy-holders.md#convoys-which-are-not-in) would cut, and the slots that tasks hold while they save.

## A thousand nodes at `b7b1f2df`

The bad night's scene `capacity` ran 800,000 tasks of 75 kB on 1,000 workers and 1,000 holders, with nine stores and five replicas. It is not verified.

- **With the stores on the same 35 machines as all other nodes, it collapsed.** Each store then competed with 58 processes for four cores. 982 workers were taken for lost, 138,000 tasks ran again, and 24 failed with "6 workers died while they ran it". The script now gives each store a machine.
- With the other nodes on 26 machines it made 12,600 tasks a second. Those were 92% busy, and a holder's threads waited 79 times as long for a core as they ran. A task cost 46 packets, and 4.55 bytes were sent for each byte written.
  34,600 tasks were given back because a holder was "silent", and 678 were lost with 72 starved workers. So a machine that is only busy still causes reruns.

## The bad night

The build was `546532a0` with even leaders, so it has stripes. 1,000 workers and 1,000 holders shared 65 machines, in five zones. Each of the nine stores had 8 cores, five replicas and `--kept-log 300M`.

Unpaced, 1.2 million tasks of 75 kB made 38,700 a second in their middle three fifths, with no rerun. Their machines were 76% busy, 2.79 bytes were sent for each byte written, and a task cost 24 packets.

The night then ran at 30,400 a second. It was 240 s long and not 600, so its faults came two and a half times as often. **All 7.3 million tasks were done after 286 s, which is 18% later than the pace's 243.** No calm night was run.
**It has no verdict.** The script's last query ran out of memory, and took the results of the verification and of the record's check with it. The script now gives queries more, and prints those results first.

| seconds | what happened | thousand tasks a second |
| --- | --- | --- |
| 5 to 120 | 1% of the workers died five times, a store drained, two came back empty, and one disk was slow | 24 to 33 |
| 120 to 135 | a zone was cut off, with two stores, partition 0's first leader among them, and 200 holders | 9 |
| 135 to 150 | | 28 to 42 |
| 150 to 250 | the other faults went on | 23 to 33 |

- **The cut cost 15 s, and 4,928 tasks of live workers.** Every stripe had a holder in that zone. A writer shunned it, got the next holder of the same zone, and so on, with a longer wait each time. After 18 s it gave its task back.
  The owners learn only after 7 s, and an election, that those holders are silent. A stripe now leaves out the zone of a writer's last two failures. With three or four zones no narrower stripe exists, and that remains.
- The last job ended 30 s after the median one. `--rate` makes up for only half a second, so each hold-up stays.
- The store that was alone in its zone had all 18 partitions, and twice the others' disk traffic.
