# Journal

Why Tablestack is as it is. Each file is one decision: the problem and how we knew of it, the options with their numbers, the choice, what failed, and which guesses were wrong.
[The architecture](../docs/architecture.md) says how it all works today, and its [glossary](../docs/architecture.md#glossary) explains the words used here.

- A file's figures are of the code of its time. Where a later decision has changed it, a note at its top says so. [The benchmarks](../docs/benchmarks.md) have those of today.
- Many choices rest on reasoning alone, and say so. The last column tells them apart: **rivals** means that several designs were built and run, **measured** that only the chosen one
  was, or what it replaced, and **reasoning** that no figure decided it. Where a commit is named for a loser, `git show` has its code.
- *A load of 100* is the load average that other work put on the same 32 cores. Times from such a machine are rough. *Store µs* are CPU time for a task, on all three replicas together.

For a first look, read [the engine](engine.md), [borrowing names](borrowing-names.md), [patches](patches.md) and [rejoining](rejoining.md).

## The database

| decision | outcome | rests on |
| --- | --- | --- |
| [The engine](engine.md) | Our own tables on `raft` and `raft-engine`: 4 µs a task in a trial, against 42 to 528 in four databases. [`spikes/`](spikes) has the programs | rivals |
| [Tables](tables.md) | Sorted copy-on-write pages, so a clone is a frozen image | reasoning |
| [Batching](batching.md) | Two entries in flight, and no timer | reasoning |
| [A store's threads](threads-and-connections.md) | Sockets on one runtime, and tables on threads that never wait | reasoning |
| [Tuning the kernel](kernel-cost.md) | From 26 to 18 µs a replica, and then little more: the cost is cache misses | rivals |
| [Patches](patches.md) | Followers take the leader's changed pages, and do not run its calls: from about 90 µs to 55 to 78 | rivals |
| [How often to patch](store-cost.md) | Every two seconds, for more memory. That left 53 to 59 µs, against a target of 50 | rivals |
| [Ticks at rest](idle-ticks.md) | Two share an entry with the heartbeats, which halves an idle store's CPU | rivals |
| [Memory after a night](memory-after-nights.md) | What stays is fragmentation, not a leak. Two cures failed | rivals |

## Across partitions

| decision | outcome | rests on |
| --- | --- | --- |
| [Streams](streams.md) | Outboxes and numbered streams, so that no partition waits for another | reasoning |
| [Borrowing names](borrowing-names.md) | A transaction borrows rows like cache lines, instead of two-phase commit | reasoning |
| [Lending ahead](lending-ahead.md) | A new file's name travels with the news of it: from 98 and 86 ms at p99 to 66 and 31 | rivals |
| [Directories ahead](directories-ahead.md) | So do the directories above it: one hop instead of up to five, which halves the p99 on separate machines | rivals |
| [Copies and seals](copies-and-seals.md) | Inputs are copied under one promise for their directory. With placement, half the work in the worst shapes | rivals |
| [Very large transactions](large-transactions.md) | They borrow in stretches. Their commit is still one piece | measured |
| [Snapshots](snapshots.md) | Epochs give a consistent cut with no pause. A query waits for the slowest partition | reasoning |

## Scheduling

| decision | outcome | rests on |
| --- | --- | --- |
| [Leases](leases.md) | Timed by ticks in the log, so a failover reruns nothing | reasoning |
| [Slots](moving-workers.md) | A whole worker stays at one partition at a time | reasoning |
| [Asking for workers](asking-for-workers.md) | The nearest partitions first: a third of the wait on 100 stores | measured |
| [A worker that loses a partition](worker-rebirth.md) | It takes a new identity, so the tables stay true | reasoning |
| [A partition that is only slow](holding-tasks.md) | The worker holds its tasks still, and does not give them back | measured |
| [Where a task goes](placement.md) | With its group, up to 2,048 tasks, and then with a neighbour in the graph | rivals |
| [Where a writer goes](placing-writers.md) | To its first output's directory, for 512 writers | rivals |
| [Pacing the submitter](submitter-pacing.md) | It stays just ahead of the workers | reasoning |
| [Slow partitions](sparing.md) | They get less of a job: 371,000 tasks a second against 315,000 | rivals |
| [Ready to started](ready-to-started.md) | On one machine, a hop's time is the disk's. No setting helped | rivals |
| [Jobs that grow](growing-jobs.md) | Tasks go by the hash of their id, and vector counters tell the end | reasoning |

## Disks

| decision | outcome | rests on |
| --- | --- | --- |
| [Files' bytes](bytes-to-disk.md) | Written once when the disk is busy, and twice when it has time | rivals |
| [Checkpoints](checkpoints.md) | Only changed pages are written | reasoning |
| [Spare log files](spare-log-files.md) | A busy log writes over its old files: 5 to 23% faster, on a noisy host | rivals |
| [Uploads](upload-throttle.md) | A worker sends only what the stores take: from 187 to 263 MB/s | measured |
| [Bytes across many stores](bytes-across-stores.md) | One connection to a follower was the limit. From 185 to 290 MB/s a store | rivals |
| [Blocks beside tasks](blocks-beside-tasks.md) | Blocks take turns at the disk. Twelve variants, and none gave both bandwidth and short waits | rivals |
| [Damage](damage.md) | The tables say which bytes are wanted, and another replica mends them | reasoning |

## Failures and membership

| decision | outcome | rests on |
| --- | --- | --- |
| [Founding](founding.md) | A token beside each log, so that empty disks found a cluster only once | reasoning |
| [Deploying](deploying.md) | One script on each machine, which founds only when told to, and only once | reasoning, and following the guide |
| [Rejoining](rejoining.md) | Every start is suspect, since a store cannot tell an old disk | reasoning |
| [How long a start takes](start-time.md) | A checkpoint every 20 s of log, which about halves the work of a start | measured |
| [Membership](membership.md) | The map is Raft's configuration, and no log has one | reasoning |
| [Slow stores](slow-stores.md) | Each store times itself, and a slow leader hands over | reasoning |
| [Partial cuts](partial-cuts.md) | A stream goes by way of a third store | reasoning |
| [Overdue requests](overdue-requests.md) | A client asks who leads, and does not send again | reasoning |
| [A worker's connections](worker-connections.md) | A bounded number, and cheap handshakes | measured |
| [A patch that does not fit](divergence.md) | The follower serves nothing until it has the leader's tables | reasoning |
| [Forcing a partition back](forcing.md) | All that was in flight across partitions is ended, and running jobs are cancelled | reasoning |
| [A restore under running workers](restores.md) | An exchange repeats how often its grant was renewed, so a partition that has gone back refuses it | reasoning |

## SQL and watching

| decision | outcome | rests on |
| --- | --- | --- |
| [Running a query](sql-push-down.md) | The bottom of its plan is sent to the rows: 140 ms to count 10M tasks | reasoning |
| [The wire](sql-wire.md) | pgwire's messages, in a loop of our own | reasoning |
| [Runaway queries](sql-runners.md) | Each session is a process that can be killed, for under 1 ms a query | measured |
| [Subqueries](sql-subqueries.md) | They run first, and travel as constants | reasoning |
| [A worker's tasks](worker-lookups.md) | Chained through their own rows, which have not grown | measured |
| [Metrics and the dashboard](watching.md) | Read from the rows, with no counters of their own | reasoning |
| [A job's size](job-estimates.md) | Estimated from the size of its file | reasoning |

## Real work, and who may do it

| decision | outcome | rests on |
| --- | --- | --- |
| [Starting programs](keepers.md) | A pool of small supervisors, which outlive a killed worker and end its programs | reasoning |
| [What a program costs](program-cost.md) | Within twice `xargs` from four slots on. With one, the commit alone is too much | rivals |
| [A program's log](logs.md) | Its end in a row, and the rest on the tape | reasoning |
| [Python functions](python-functions.md) | Warm interpreters, with many more slots than those | measured |
| [Removing an empty directory](removing-directories.md) | List it under a watch that any new name ends | reasoning |
| [The mount](mount.md) | A file is a local draft until it is saved whole | reasoning |
| [Roles](roles.md) | Checked at the socket, and revoked through the map | reasoning |

## Checking

| decision | outcome | rests on |
| --- | --- | --- |
| [The right answers](expected-results.md) | A second implementation plays the effects on one thread, and hashes on all | reasoning |
| [The simulator](simulator.md) | One runtime with paused time: 0.44 s of CPU a seed | reasoning |

## Records

These tell what a trial found, and link to the decisions that followed.

| record | found |
| --- | --- |
| [Bugs found by faults](bugs.md) | Each bug, what found it, and the test that keeps it away |
| [Shapes from another hand](other-shapes.md) | Hostile jobs that ran at half the night's rate, or not at all |
| [A thousand nodes](thousand-nodes.md) | What 100 stores and 900 workers cost on one machine |
| [The first runs on separate machines](first-runs.md) | Real power cuts lost files, and after the fix did not |
| [What stops the night on separate machines](separate-machines.md) | One bottleneck after another, down to the stores' processors, and then a commit's time |
