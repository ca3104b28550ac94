# A running job does not need partition 0

**Problem.** A block's hash is [pinned](sparing.md) on partition 0 before its tasks are sent, and `run` stays just ahead of the workers. So with only partition 0 down, a job of independent tasks fell from 7,800 a second to none within 20 s, and `run` gave up after 30 s.
In the same outage 200 idle holders went from 0.05 cores to 2.4, and the living stores from 0.23 to 1.0.

## Pins

A pin does two things. It keeps another file from being mixed into the job, and it fixes the advice by which the block's tasks are placed. Only the last option was built.

1. *Pin far ahead.* The longest lead is 256 MB, which is three seconds of a night at 150,000 tasks a second. A pipe cannot be read further ahead without a spool, and the advice would be stale.
2. *Pin on a work partition.* The job would then stop with that partition instead.
3. *Send blocks unpinned during an outage.* If the submitter dies then, its successor may pin other advice. One partition would take a chunk of the second plan before another refuses one, and tasks could run too early.
4. *Pin on a majority of three work partitions.* It serves every submitter alike. But each small job would make three more calls, and partition 0 would still need the pins for jobs that have ended.
5. *A relay.* When partition 0 has been silent for a second, the submitter also gives its pins to one work partition, which forwards them as partition messages. It costs nothing while all is well.

A relayed pin must be the first for its block, or its tasks could have been placed by advice that loses. So only the submitter that made the job may use the relay. Any other first closes it, and waits until partition 0 has all that it took.
The end of the file is never relayed, since the job cannot be sealed without partition 0 anyway.

**The price.** A resumed submission needs the relay's partition to begin, and waits whenever partition 0 is down. So does the first submitter, once there has been a second, or while the relay is down too.

## Waiting

When partition 0 has not answered for the timeout, a waiter asks the job's own partitions. It goes on waiting if any of them answers, and otherwise fails as before.

## Polling

- After each failed heartbeat, a holder reviewed all its owners. It now asks one owner every six seconds, as it does at rest, and lets a beat pass before it tries again. Freeing bytes may therefore lag during such an outage.
- Each request began its backoff afresh, and paused for at most 250 ms. A client now notes for how long a partition's replicas have known no leader. After two seconds it rests for an eighth of that time, up to a second.

The same job now keeps 7,000 of its 8,000 tasks a second through an outage of 45 s. The holders go from 0.06 cores to 0.32, and the stores from 0.3 to 0.49. Each is one run of a debug build on a busy machine.

## A restart of all stores

After an instant restart of six stores on four busy cores, 2,000 workers opened 12,000 to 14,000 connections, and the partitions called 252 of them lost in three restarts.

- A worker that looked for a refuge asked four random partitions, and so shook hands with every store. It now begins with the partitions of a store that it hears already.
- A request abandoned a handshake after 2 s and began another, which lengthened the queue. The handshake now has its full 5 s.
- A new leader waits for the missing workers for as long as others are still arriving late, which means more than 1.5 s after the election. A session still ends after 9 s of silence, with the elections counted, so a dead worker's tasks move within the promised 10 s.

On eight quiet cores, three restarts then lost no worker and reran no task. But the workers still opened 8,500 to 14,700 connections, so the storm is survived and not prevented. On four cores, with 2,000 workers on two of them, partitions stalled for over 10 s and 490 tasks ran again.

A longer grace after every election was rejected, since it would put each failover at the edge of that promise. Programs cannot be held still, so they start again if their worker is without a leader for 4.7 s.
