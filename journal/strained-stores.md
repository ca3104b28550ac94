# A strained store logs half as often, and workers' moves gather

**Problem.** On sixteen stores of 4 cores, `e2210dd9` was 5 to 10% slower than `ddf19c2d`, and leaderships moved with no fault. `58d79661` was the same: 10M tasks took 48 s against 46.

## The limit, and where the time goes

These machines' network is a tunnel on their own cores. A megabyte costs its two ends about 7 ms, and a small message with its ACK 250 µs. At `58d79661` a task took 308 µs of the stores' 64 cores:
26% computing, 13% system calls, 26% the tunnel, 14% withheld by the hypervisor, and 19% idle. The 5.2 kB that stores send for a task explain only 36 µs of the tunnel's and the hypervisor's 123. The rest goes by the packet.
The limit is about 40 µs: 11 for the stores' own work, by an earlier estimate, and 27 to send two copies of each entry and the pushes.

[Counters](spikes/sixteen-stores-switches.patch) in the stores gave this for 8M tasks on those machines. `bench/many-stores` gives the totals on one machine.

| | thousands | bytes a task |
| --- | --- | --- |
| entries | 116 | |
| of those, logged between two instants | 56 | |
| appends, and as many answers | 283 | 2,734 |
| messages of batches; receipts | 941; 468 | 103 |
| deltas' parts | 187 | 1,011 |
| writes to other stores, in all | 1,435 | 3,871 |
| exchanges that may gather; that may not; heartbeats | 718; 142; 95 | 550, without files |
| pushes | 1,266 | 1,130 |
| requests for a store's status, one for each new connection | 79 | |

Three things made needless packets.

- **Half of all entries were off the pace.** Each of 2,000 workers moves about once a second, and its leaving and its opening could not wait.
- **A thread counted as loaded from 5,000 tasks a second**, and 32 partitions have 7,000 each at best. So the slowest stores, which set the rate, were the ones whose messages about names did not gather. Only 20,000 entries were logged at a loaded thread's instant.
- **A worker kept eight connections** among sixteen stores, so many moves cost a handshake.

## What was tried

On those machines, with switches in one build, one run of 8M tasks each, in this order. They were not verified.

| | thousand tasks/s | packets a task, all machines | replica threads, µs | socket threads | transfers |
| --- | --- | --- | --- | --- | --- |
| as `58d79661`, with counters | 199 | 1.00 | 72.2 | 25.0 | 12 |
| loaded from 1,500 tasks a second, busy streams wait for the beat, and no foreign inputs are enclosed | 219 | 0.92 | 63.8 | 24.2 | 11 |
| the same at a pace of 25 ms, with counters | 226 | 0.83 | 63.5 | 21.6 | 8 |
| at 50 ms | 228 | 0.81 | 62.7 | 21.9 | 7 |
| at 25 ms, with inputs enclosed | 228 | 0.86 | 64.0 | 22.2 | 10 |

On one machine of 32 cores, with sixteen stores in namespaces and 3M tasks, packets are cheap and the rate hardly moved: like runs made 190,000 and 218,000. The counts tell the changes apart.

| | entries for 1,000 tasks | stores' packets a task | bytes |
| --- | --- | --- | --- |
| as `58d79661` | 20, 19 | 0.76, 0.81 | 5,085, 5,054 |
| only loaded sooner | 14 | 0.70 | 5,032 |
| only streams that wait | 16 | 0.69 | 5,053 |
| both | 15 | 0.66 | 5,076 |
| both, at 25 ms and without enclosures | 13, 14 | 0.64, 0.68 | 4,987, 5,003 |
| the same with deltas every 4 s | 13 | 0.66 | 4,738 |

Moves that gather and 32 connections were counted together, in a night of 1.5M on twelve busy cores. Calls that cannot wait fell from between 6 and 14 to 3 for 1,000 tasks, and requests for a status from between 5 and 9 to 4. Both now probably come from the workers' start.

## Choice

- **A thread is strained** if it has a quarter of a loaded thread's calls, and its commits take longer than the pace. It then counts as loaded, logs every 25 ms, and sends its batches with its receipts, every 50 ms.
  Its callers wait that long anyway, and a cluster with time to spare behaves as before. A pace of 50 ms gains nothing more, and would stretch the beats in which elections are timed.
- **Every exchange of a worker with long tasks may gather.** An urgent one still leaves at once.
- **A worker keeps 32 connections.** No store then has more than it would in a cluster of three.

## Why leaders changed

Of 48 transfers in the five runs, 36 were for starvation, 11 for delays of 25 to 136 ms, and one for a stutter.
The stores that gave way, where we read their samples, had lost 40 to 65% of their cores to the hypervisor, where the others lost 3 to 27%. That time counted as a neighbour's. It grows with a store's own packets, and one that gave its leaderships away got them back after ten seconds.

Stolen time now starves a store only above 60% of its cores. One machine lost 65% and was fully busy as a mere follower, so it must still hand over. And a loaded leader is excused 200 ms, since its successor would first have to run up to four seconds of the log.
The price is that a disk which adds less than that keeps a loaded partition.

## Wrong guesses, and what is not known

- We took [enclosures](enclosing-inputs.md) for the cause of the loss since `ddf19c2d`, since a push waits for the slowest partition that it has asked. But only 3% of the pushes wait, for 53 ms, and without them the workers fetch 2.4 times as often. The rate was the same.
- **The loss itself is not explained.** In namespaces `ddf19c2d` sends more packets, 1.04 against 0.84, and more bytes, and makes more entries. In the one round on machines it had no transfer, where the two later builds had four and six. Its workers also report up to 25 ms sooner.

## What stands in the way

- Workers and stores exchange more packets than the stores do among themselves, for about nine tasks each. [A longer patience](spikes/lateness-switches.patch) would make fewer.
- Most stores idle for 15 to 30%, since submitters hold back once most partitions answer 40 ms late. That patch has a switch for this too.
- Links go one way, so no ACK rides on an answer. One connection for both ways would save perhaps a twentieth of all packets.
- The stores' own profile is [still flat](night-cost.md). Of the replica threads' samples, 31% are in procedures, 16% in system calls, and 8% in copies, of which no caller has more than an eighth.

## As it landed

The same sixteen machines ran 6M tasks, once each and unverified, in this order. The first run of each series may have been slowed by memory that was touched for the first time, which would also inflate the first table's gain.

| | thousand tasks/s | packets a task | replica threads, µs |
| --- | --- | --- | --- |
| as it landed | 219 | 0.75 | 63.5 |
| submitters hold back from 120 ms of delay, not 40 | 251 | 0.69 | 59.5 |
| and workers wait 40 ms longer for a slow leader | 248 | 0.70 | 60.7 |
| `ddf19c2d` | 288 | | |

**So `ddf19c2d`'s rate is not won back.** The hypervisor withheld 58, 44, 40 and 25 µs a task from the stores in these runs, which follows their order and may be the host's doing. The stores took 107, 97, 98 and 93 µs, and sent 0.54, 0.50, 0.51 and 0.58 packets.
The runs had 11, 4, 5 and 4 transfers, so **leaderships still move**; the first run's were all for starvation. The later threshold has not landed: it needs a second run, and its price in the wait, the query and overload is not known.
