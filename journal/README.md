# Journal

Why Tablestack is as it is. Each file is one decision: the problem and how we knew of it, the options with their numbers, the choice, what failed, and which guesses were wrong.
[The architecture](../docs/architecture.md) says how it all works today, and its [glossary](../docs/architecture.md#glossary) explains the words used here.

- A file's figures are of the code of its time. Where a later decision has changed it, a note at its top says so. [The benchmarks](../docs/benchmarks.md) have those of today, and [`runs/`](runs) has the earlier runs in full.
- Many choices rest on reasoning alone, and say so. The last column tells them apart: **rivals** means that several designs were built and run, **measured** that only the chosen one
  was, or what it replaced, and **reasoning** that no figure decided it. Where a commit is named for a loser, `git show` has its code.
- *A load of 100* is the load average that other work put on the same 32 cores. Times from such a machine are rough. *Store µs* are CPU time for a task, on all three replicas together.

## Ten to read first

1. [The engine](engine.md): why we wrote our own tables, after timing four databases.
2. [Patches](patches.md): tuning failed, so followers stopped running the calls.
3. [Rejoining](rejoining.md): what Raft needs if a disk can go back in time.
4. [Borrowing names](borrowing-names.md): transactions across partitions, without two-phase commit.
5. [Walks](walks.md): where borrowing was twenty times too slow, and the three rivals that we tried.
6. [Holders](holders.md): how large files left the log, and what three copies cost against erasure coding.
7. [One log for a store](one-log.md): four layouts on disk, and what replaced `raft-engine`.
8. [Repair first, then serve](repair.md): one rule in place of a protocol for each bug.
9. [Old behaviour](old-behaviour.md): how old logs are replayed without old branches in live code.
10. [What stops the night on separate machines](separate-machines.md): one bottleneck after another, with our wrong guesses.

## The database

| decision | outcome | rests on |
| --- | --- | --- |
| [The engine](engine.md) | Our own tables on `raft` and `raft-engine`: 4 µs a task in a trial, against 42 to 528 in four databases. [`spikes/`](spikes) has the programs. *A log of our own later replaced `raft-engine`* | rivals |
| [Tables](tables.md) | Sorted copy-on-write pages, so a clone is a frozen image | reasoning |
| [Versioned formats](versioned-formats.md) | Pages, entries and batches carry the version, so a row spends no byte on it. An old entry runs wholly in its own format | reasoning; tried with two builds |
| [Old behaviour](old-behaviour.md) | A frozen copy of format 11 replays old logs and hands its rows over, so live code has no branch for an old way | reasoning; tried on real folders |
| [Rolling upgrades](rolling-upgrades.md) | A new release speaks the old format until the map raises it | reasoning; tried with two builds |
| [Backups](backups.md) | A pin puts off frees in the rows. A restore stages replicas, and commits by imposing a map | reasoning; measured |
| [The large files of format 11 become volumes](inherited-volumes.md) | Renaming segments, and why old entries travel without their bytes | reasoning; tried on real folders |
| [Batching](batching.md) | Two entries in flight, and no timer. *Overturned by the steady pace* | reasoning |
| [A steady pace](steady-pace.md) | Workers with long tasks let their calls gather, and all leaders log at the same instants | reasoning |
| [Own links](own-links.md) | A replica thread runs its links to other stores itself, which saves seven wake-ups an entry | reasoning |
| [The beat](beat.md) | Not adopted: gathering from a third of the load saves a sixth of a paced night's store CPU. Lingering workers, naps and threads for peers gained little | rivals |
| [Gathering](gathering.md) | Under load, calls wait up to 12 ms for their entry, which saves up to a third of a store's CPU. One sync for a commit writes half as much again, and lost. *Replaced by the steady pace* | rivals |
| [TLS records](tls-records.md) | A record layer of our own saved too little; only a cheaper exchange and cipher stay | measured |
| [The wire](the-wire.md) | Blocks travel behind their frames, in full segments with one acknowledgement a train, and by a Unix socket to the own holder | measured |
| [Admission](admission.md) | The store weighs each call before it is logged, and admits a share of its memory at a time | reasoning |
| [Many jobs](many-jobs.md) | A job costs one small row where it has no tasks, and a task one row whatever its number | reasoning |
| [Rows and dispatch at size](rows-and-dispatch-at-size.md) | No row grows with a job, congested senders come back gradually, and a dispatch sees a window of queues | measured |
| [Toil](toil.md) | The leader sizes entries by what they unpack, and a backlog of messages gets only a window of entries | measured |
| [A leader that no worker can reach](workers-cut-from-a-leader.md) | A follower passes the bytes on, since a handover would be undone | tests, and a count in failovers |
| [A store's threads](threads-and-connections.md) | Sockets on one runtime, and tables on threads that never wait | reasoning |
| [Tuning the kernel](kernel-cost.md) | From 26 to 18 µs a replica, and then little more: the cost is cache misses | rivals |
| [Cold rows, a group at a time](cold-rows-in-groups.md) | A finger, a search in strides, and warming the cache: an eighth less, where we aimed for half | rivals |
| [Patches](patches.md) | Followers take the leader's changed pages, and do not run its calls: from about 90 µs to 55 to 78 | rivals |
| [How often to patch](store-cost.md) | Every two seconds, for more memory. That left 53 to 59 µs, against a target of 50 | rivals |
| [Ticks at rest](idle-ticks.md) | Two share an entry with the heartbeats, which halves an idle store's CPU | rivals |
| [Packed pages](packed-pages.md) | Unpacked rows are only a cache, so a full store starts in less memory than it ran in, and holds three times the tasks | measured |
| [Rows beyond memory](rows-beyond-memory.md) | Saved rows are evicted by the branch, so history costs disk, and next to no memory or time | measured |
| [Memory after a night](memory-after-nights.md) | What stays is fragmentation, not a leak. Two cures failed | rivals |

## Across partitions

| decision | outcome | rests on |
| --- | --- | --- |
| [Owners of volumes](owners.md) | A log of changes and one rule for moves, at about 1 µs a block | reasoning; its cost is measured |
| [How a holder keeps its files](holder-process.md) | Async code that the simulator runs, one lock for each volume, and mending apart from freeing | reasoning |
| [Finishing the holders](holders-finished.md) | One holder for each credential, bulletins in place of polling, and blocks that are not copied | reasoning; measured |
| [Checking the holders' protocol](checking-holders.md) | A model of its rules, and checks that look at the simulated disks | measured |
| [Streams](streams.md) | Outboxes and numbered streams, so that no partition waits for another | reasoning |
| [Borrowing names](borrowing-names.md) | A transaction borrows rows like cache lines, instead of two-phase commit | reasoning |
| [Lending ahead](lending-ahead.md) | A new file's name travels with the news of it: from 98 and 86 ms at p99 to 66 and 31 | rivals |
| [Directories ahead](directories-ahead.md) | So do the directories above it: one hop instead of up to five, which halves the p99 on separate machines | rivals |
| [Copies and seals](copies-and-seals.md) | Inputs are copied under one promise for their directory. With placement, half the work in the worst shapes. *Replaced by walks* | rivals |
| [Walks](walks.md) | A task sends its path to the homes, which note a bit for its partition. It returns nothing | spiked rivals; counted in the kernel |
| [Intents](intents.md) | A commit prepares its foreign names at their homes, and borrows only what is contested | rivals |
| [Turns on a file](file-turns.md) | Tasks that lose a race to replace one file queue for it, so each needs two or three attempts | reasoning |
| [Very large transactions](large-transactions.md) | They borrow in stretches. Their commit is still one piece | measured |
| [Cutting to size](cutting-to-size.md) | Long records travel in fragments, long tasks in sections, and orders some at a time | measured |
| [Staged effects](staged-effects.md) | Stores say how much room they have, and the kernel fails or postpones the attempt that outgrows it | measured |
| [Snapshots](snapshots.md) | Epochs give a consistent cut with no pause. A query waits for the slowest partition | reasoning |
| [Clients and the clock](clients-and-the-clock.md) | Stores believe no client's stamp. A client asks for the epoch before it saves | reasoning; its cost is measured |
| [Thrashing](thrashing.md) | Tasks look for names no faster than their homes answer, and cold fetches share reader threads | rivals |
| [Enclosing inputs](enclosing-inputs.md) | A leader fetches its tasks' foreign inputs in batches | measured |
| [Handles](handles.md) | A design by which names leave the commit. Its first stage is a patch | measured |
| [Following names](following-names.md) | A task goes where most of its names are | measured |
| [Planning once](planning-once.md) | A commit need not look up its inputs again | measured |
| [Strained stores](strained-stores.md) | On many stores a packet costs more than its calls. A loaded leader whose commits are slow logs half as often, and workers' moves gather | measured |
| [The night's cost](night-cost.md) | A loaded thread's messages all gather, and a worker wakes once for many tasks | measured |
| [Pacing by delay](pacing-by-delay.md) | Every submitter yields to late stores. A congestion window cost too much | rivals |

## Scheduling

| decision | outcome | rests on |
| --- | --- | --- |
| [Locality](locality.md) | A task goes to a machine that has its inputs | measured |
| [Few partitions, and passing](passing.md) | A heavy job uses few partitions, and a task waits for the full worker that has its inputs | measured |
| [Steering a job](steering-jobs.md) | Pausing, resuming, a new priority, and retrying after a cancellation | the simulator |
| [Shares of slot time](shares-of-slot-time.md) | Teams, owners and jobs share the whole cluster by the time that they hold slots | measured |
| [Ceilings that follow use](ceilings-follow-use.md) | A team's ceiling on slots goes to its most urgent tasks that can use it, and free slots follow | measured |
| [Realms on workers](realms-on-workers.md) | Each team with a directory has its own folders, cache and keepers | reasoning |
| [Teams' directories](team-directories.md) | Tickets keep other teams out, and a periodic count holds the ceiling on bytes | reasoning |
| [Leases](leases.md) | Timed by ticks in the log, so a failover reruns nothing | reasoning |
| [Waits for inputs](waits-for-inputs.md) | One table, keyed by what is missing, and one probe for each partition that keeps something of it | reasoning |
| [Stuttering leaders](stuttering-leaders.md) | Short pauses count towards a lease, and a stall does not | measured |
| [Broken workers](broken-workers.md) | A task that may have failed for its worker's fault gets a second opinion, which also judges the worker | reasoning |
| [Slots](moving-workers.md) | A whole worker stays at one partition at a time | reasoning |
| [Reserves](reserves.md) | A worker holds tasks ahead of its slots, sizes that reserve in time, and returns what waits too long | measured |
| [Memory, GPUs and labels](resources.md) | Workers lend them like slots. A large task earmarks amounts at every partition, and idles no core | measured in the simulator |
| [Background work](chores.md) | Deleted rows are freed a little in each entry: the longest delay fell from 2.3 s to 62 ms | measured |
| [How many partitions](partitions-in-use.md) | A cluster has spare partitions, and a small or slow job uses few | measured |
| [The ready queues](ready-queues.md) | An index of all jobs' queues by footprint and owner, so that a job that waits costs nothing | measured |
| [Spreading bulky tasks](spreading-bulky-tasks.md) | A job whose tasks move many bytes uses all workers, and other jobs stay packed | simulated |
| [Wide tasks](wide-tasks.md) | A backlog of wide tasks runs widest first, and narrow ones fill the gaps | measured |
| [Priority across partitions](urgent-tasks.md) | A partition gives its next free slot to a more urgent task elsewhere | measured |
| [Many priorities](many-priorities.md) | A partition asks only for what its own workers will not start soon | measured |
| [Slow shapes, traced](slow-shapes-traced.md) | A submitter waits for late answers; two shapes wait for their leaders' threads | measured |
| [Asking for workers](asking-for-workers.md) | The nearest partitions first: a third of the wait on 100 stores | measured |
| [A worker that loses a partition](worker-rebirth.md) | It takes a new identity, so the tables stay true | reasoning |
| [A partition that is only slow](holding-tasks.md) | The worker holds its tasks still, and does not give them back | measured |
| [Where a task goes](placement.md) | With its group, up to 2,048 tasks, and then with a neighbour in the graph | rivals |
| [Where a writer goes](placing-writers.md) | To its first output's directory, for 512 writers | rivals |
| [Pacing the submitter](submitter-pacing.md) | It stays just ahead of the workers, and of the stores. That took the night's p99 wait from 13 s to 0.6 | measured |
| [One submitter](one-submitter.md) | Pins run ahead, by as much as hides their round trip | measured |
| [Looking ahead](looking-ahead.md) | A block waits for the lines of the tasks that it names | measured |
| [What a task costs its worker](worker-cost.md) | A small task is done in its worker's turn, and waits in a queue | measured |
| [Slow partitions](sparing.md) | They get less of a job: 371,000 tasks a second against 315,000 | rivals |
| [Ready to started](ready-to-started.md) | On one machine, a hop's time is the disk's. No setting helped | rivals |
| [Jobs that grow](growing-jobs.md) | Tasks go by the hash of their id, and vector counters tell the end | reasoning |

## Disks

| decision | outcome | rests on |
| --- | --- | --- |
| [Bytes go straight to holders](holders.md) | Three copies from the writer, in volumes that many files share. A lagging holder is left for another volume | rivals in a spike; measured |
| [Files' bytes](bytes-to-disk.md) | Written once when the disk is busy, and twice when it has time | rivals |
| [Checkpoints](checkpoints.md) | Only changed pages are written | reasoning |
| [One log for a store](one-log.md) | One writer, one log and one file of blobs: a third of the writers' CPU, and fewer bytes | rivals |
| [Sixteen stores again](sixteen-stores-again.md) | The beat and the single log save an eighth of the CPU there, and gain no clear rate | measured |
| [Where the time goes](where-the-time-goes.md) | The main job at full size, beside the least time of its machines | measured |
| [Spare log files](spare-log-files.md) | A busy log writes over its old files: 5 to 23% faster, on a noisy host | rivals |
| [Uploads](upload-throttle.md) | A worker sends only what the stores take: from 187 to 263 MB/s. *Replaced by holders* | measured |
| [Bytes across many stores](bytes-across-stores.md) | One connection to a follower was the limit. From 185 to 290 MB/s a store. *Replaced by holders* | rivals |
| [Blocks beside tasks](blocks-beside-tasks.md) | Blocks take turns at the disk. Twelve variants, and none gave both bandwidth and short waits | rivals |
| [Damage](damage.md) | The tables say which bytes are wanted, and another replica mends them | reasoning |
| [The refill](refill.md) | Every start verifies the whole blob log, and `status` waits for that | four failed guesses |

## Failures and membership

| decision | outcome | rests on |
| --- | --- | --- |
| [Founding](founding.md) | A cluster begins only if every replica says that it is new. No disk is a licence to vote | reasoning |
| [Deploying](deploying.md) | One script on each machine, which founds only when told to, and only once | reasoning, and following the guide |
| [Rejoining](rejoining.md) | Every start is suspect, since a store cannot tell an old disk | reasoning |
| [How long a start takes](start-time.md) | A checkpoint every 20 s of log, which about halves the work of a start | measured |
| [Catching up under load](catching-up.md) | The receiver asks for the bytes that it lacks, and they come faster than new ones are written | measured |
| [Membership](membership.md) | The map is Raft's configuration, and no log has one | reasoning |
| [Retired stores](retired-stores.md) | The cluster calls them, they greet before they serve, and a client asks witnesses | reasoning |
| [Overload](overload.md) | A backlog waits in the leader's queue, where renewals and queries pass it, and a starved store hands over | measured |
| [Slow stores](slow-stores.md) | Each store times itself, and a slow leader hands over | reasoning |
| [Load moves no leader](load-moves-no-leader.md) | Stores compare their waits for CPU, and a busy one may be late. A night had 22 hand-overs, and has none | measured |
| [Partial cuts](partial-cuts.md) | A stream goes by way of a third store | reasoning |
| [Overdue requests](overdue-requests.md) | A client asks who leads, and does not send again | reasoning |
| [A worker's connections](worker-connections.md) | A bounded number, and cheap handshakes | measured |
| [Replicas that differ](divergence.md) | They compare a few pages a second. The odd one serves nothing until it has a leader's tables | reasoning |
| [Forcing a partition back](forcing.md) | All that was in flight across partitions is ended, and running jobs are cancelled. *Overturned by the repair* | reasoning |
| [Repair first, then serve](repair.md) | After an unsafe recovery the cluster stays closed until names and references are whole and checked | reasoning, the simulator |
| [A restore under running workers](restores.md) | An exchange repeats how often its grant was renewed, so a partition that has gone back refuses it | reasoning |
| [Joint moves](joint-moves.md) | The middle of a move needs a majority of the old voters and of the new, so it survives the loss of a zone | a model and the simulator |
| [Laggards](laggards.md) | A replica that cannot keep up gets a delta from its own base, or a checkpoint | measured |
| [Without partition 0](without-partition-0.md) | A work partition relays a submitter's pins, and clients rest during an outage | measured |
| [The number of replicas](number-of-replicas.md) | It changes by joint consensus, and a new cluster's stores form groups | a model and the simulator |
| [Even leaders](even-leaders.md) | Leaderships pass along alternating paths | rivals |
| [When it is safe](safe-means-safe.md) | The leader waits for read-backs, a slow holder costs no copy, a machine is known by its boot, and a stuck successor says so | reasoning, and the scripts that showed the bugs |
| [Stripes](stripes.md) | One whole copy and a parity stripe | a model and the simulator |
| [Crowds](crowds.md) | A file that all machines read is passed on by up to 256 holders | measured |
| [What a block costs its holder](holder-cost.md) | Writes go to the disk together, files stay open, and a small machine has fewer socket threads | measured |
| [Busy holders](busy-holders.md) | A writer's patience follows what all holders but the last take | measured |
| [Slow machines](slow-machines.md) | Partition 0 compares the machines' rates, and a slow one gives up its work | measured |
| [Batches](batches.md) | The blocks of many files share a request and a sync | measured |
| [Ranks](ranks.md) | Zones take turns on the ring, so that all holders get as many pieces | measured |
| [The bad night](bad-night.md) | One script for one machine or many, and what its first runs showed | measured |
| [The bad night on a thousand nodes](bad-night-on-machines.md) | Why a full disk, a cold replica and a needed follower stalled partitions | measured in part |

## SQL and watching

| decision | outcome | rests on |
| --- | --- | --- |
| [Running a query](sql-push-down.md) | The bottom of its plan is sent to the rows: 140 ms to count 10M tasks | reasoning |
| [The wire](sql-wire.md) | pgwire's messages, in a loop of our own | reasoning |
| [Runaway queries](sql-runners.md) | Each session is a process that can be killed, for under 1 ms a query | measured |
| [Subqueries](sql-subqueries.md) | They run first, and travel as constants | reasoning |
| [Expressions](sql-expressions.md) | Our own functions and typing, so that an answer is PostgreSQL's or an error | measured |
| [Shapes of queries](sql-shapes.md) | Two forms of correlated subquery, and an optimizer that is made to forget | measured |
| [Hardly any optimizer](sql-optimizer.md) | Eight of DataFusion's rules are left, beside three small ones of ours | measured |
| [Drivers' queries on the catalog](sql-catalog.md) | What concerns absent objects is taken out of the query | reasoning |
| [A query's memory in a store](sql-memory.md) | Operators' options are bounded too, and all that waits is counted | reasoning |
| [The stored tables](sql-stored-tables.md) | Each is a view that the catalog generates; the declared views stay in Rust | reasoning |
| [A worker's tasks](worker-lookups.md) | Chained through their own rows, which have not grown | measured |
| [Metrics and the dashboard](watching.md) | Read from the rows, with no counters of their own | reasoning |
| [A job's size](job-estimates.md) | Estimated from the size of its file | reasoning |
| [Lineage](lineage.md) | A service of its own, written in the commit of a result | measured |
| [Explaining a job](explaining-jobs.md) | Views for the critical path, stragglers and history, which the commands and the page share | measured |

## Real work, and who may do it

| decision | outcome | rests on |
| --- | --- | --- |
| [Fetching an input once for a machine](shared-inputs.md) | A cache on disk, given through an overlay, or else as copies that pass from task to task | rivals |
| [Folders as inputs and outputs](folders-of-tasks.md) | The worker lists a folder under a watch, which the commit expects | reasoning |
| [Starting programs](keepers.md) | A pool of small supervisors, which outlive a killed worker and end its programs | reasoning |
| [When a task is done](ends-of-tasks.md) | When its last process has ended, with no guessing. Each attempt starts clean | reasoning |
| [Live logs, and cancelling one task](live-logs.md) | Pages of 4 KiB in calls of their own, so short tasks make none | reasoning |
| [A program's deadline](watchdogs.md) | A timer that only a renewal moves, and that runs through a suspend | reasoning |
| [What a program costs](program-cost.md) | Within twice `xargs` from four slots on. With one, the commit alone is too much | rivals |
| [A program's log](logs.md) | Its end in a row, and the rest on the tape | reasoning |
| [Python functions](python-functions.md) | Warm interpreters, with many more slots than those | measured |
| [A function's clean start](functions-start-clean.md) | Undo what a task has left, or else end its interpreter: about 55 µs a call | measured |
| [What Python's users expect](python-expectations.md) | Sources travel with the job, arguments go in pieces, and a worker opens files for a function | measured in part |
| [A Snakemake job's attempts](snakemake-attempts.md) | The plugin copies `update` outputs, and a launcher brings the submitter's environment | reasoning |
| [Slurm's commands](slurm-commands.md) | Each user has one growing job, each `sbatch` adds a task, and SQL lists them | reasoning |
| [Drivers for SQL](sql-drivers.md) | One URL for libpq, SQLAlchemy and asyncpg, and four tables of `pg_catalog` | tried with each driver |
| [Removing an empty directory](removing-directories.md) | List it under a watch that any new name ends | reasoning |
| [The mount](mount.md) | A file is a local draft until it is saved whole | reasoning |
| [Copying trees](copying-trees.md) | Small files travel in batches, and a second run compares bytes. Three other schedules were lost in the noise | measured |
| [Races for a file](finding-races.md) | `check` searches the graph from both sides, within a budget | measured |
| [Temporary outputs](temporary-outputs.md) | A ticket for each goes round the partitions, and is held where a reader is pending | reasoning |
| [Reusing outputs](reuse.md) | A program's outputs bear a hash of their making, and the worker compares it | reasoning |
| [Decoding text](decoding-text.md) | One decoder for every file that people write, and no guessing of encodings | measured |
| [The mount as a shared folder](shared-folder.md) | Links and modes hang off a row's mark, an append renumbers blocks, and a path's directories are read together | measured |
| [The order of a mount's saves](mount-order.md) | The later write wins, and a save that an outage puts off holds back its session | reasoning |
| [Locks across mounts](mount-locks.md) | Rows under a lease, whose expiry fences the holder's changes | reasoning |
| [`ctime`, and the times of directories](mount-times.md) | `stat` compares a digest of the names, so tasks pay nothing | reasoning |
| [A profile-guided build](profile-guided.md) | One script builds twice. It has not been run to its end | reasoned |
| [One wheel](wheel.md) | A small build backend runs maturin twice, and joins the wheels | measured |
| [Roles](roles.md) | Checked at the socket, and revoked through the map | reasoning |
| [Leads about roles](leads-about-roles.md) | Which are rights on purpose, and why the others got no fix | reasoning |
| [Private content](private-content.md) | Messages, values and logs on a blob log are encrypted under a key in their row | reasoning |
| [One pickle](one-pickle.md) | A function and its arguments travel together, and nobody inspects users' objects | measured |
| [Lost scratch writes](lost-scratch-writes.md) | The cache is synced, and an empty overlay tells a keeper of any other loss | reasoning |
| [Copying classes](copying-classes.md) | A process has one copy of each class of a script, and none of the script's code runs to make it | measured |
| [Like a pool](like-a-pool.md) | Eight admitted flaws are no bugs, since a process pool or a shell shares them | measured |
| [Ids and resuming](ids-and-resuming.md) | An id's second use is an error, unless the job is being resumed | reasoning |
| [Open output](open-output.md) | An interpreter that has a file open for writing exits as a program does | measured |
| [Remnants](remnants.md) | Under `--reuse`, another job's output is refused unless it is given, or a fact shows that it is an input | reasoning |
| [The mount's truncations and appends](mount-truncations-and-appends.md) | The store orders them, and no clock decides whose save wins | measured |
| [A call has a deadline](calls-have-deadlines.md) | Its id says when its caller gives up, and no partition runs it later | reasoning |
| [A mount reads its tasks' leases](mount-reads-leases.md) | The keeper's timer tells it which attempts are lost | reasoning |
| [Slurm's steps](slurm-steps.md) | They take turns for their job's CPUs, memory and GPUs | reasoning |
| [Readers of a busy log](mount-readers-of-busy-logs.md) | A file that Linux may take for too long gives no more pages | rivals |
| [A function's values](python-values.md) | Sealed files in memory, mapped by each task; small values come with their task | measured |
| [Saving without slots](saving-without-slots.md) | Every kind of task leaves its slots while it saves, as far as its machine keeps up | measured |
| [Short programs](short-programs.md) | A program's files move while others run | measured |
| [A quiet store](quiet-store.md) | What it spends, and two changes that gained too little | measured |
| [Whose output a URL is](claims-on-urls.md) | Each object's copy keeps its jobs' claims, and the commit orders them | reasoning |
| [S3 and shared disks](outside.md) | An output is committed in the cluster, and then exported | reasoning |

## Checking

| decision | outcome | rests on |
| --- | --- | --- |
| [The right answers](expected-results.md) | A second implementation plays the effects on one thread, and hashes on all | reasoning |
| [The simulator](simulator.md) | One runtime with paused time: 0.44 s of CPU a seed | reasoning |
| [How long the tests take](test-time.md) | One build and one environment, and steps side by side | measured |
| [The fuzzer](fuzzing.md) | Calls are made up through serde, and held to their weight: 92% of the kernel's lines from random samples alone | measured |
| [A database, with the operating system on top](database-and-services.md) | An application is a list of services behind a trait object, and a service reaches another only through an opaque handle | reasoning; the result was timed |
| [One declaration of a table](table-declaration.md) | A derive of ours reads names and doc comments, and serde tells the types and values | reasoning |
| [The field's words](words.md) | The words of the literature replace ours, with a table of old and new | reasoning |
| [A bank](bank.md) | A second application, with a debit and a credit for each transfer, keeps the database and the simulator's core free of the operating system | reasoning |
| [Build times](build-times.md) | What DataFusion 56, the profiles and shared visitors each gained | measured |
| [Named steps](named-steps.md) | The steps of the tests, and verdicts under load | reasoning |

## Records

These tell what a trial found, and link to the decisions that followed.

| record | found |
| --- | --- |
| [Bugs found by faults](bugs.md) | Each bug, what found it, and the test that keeps it away |
| [Bugs, one page each](bugs) | Those since `7d4ea00`: how each showed, its cause, its fix, its test, and what the fix cost |
| [Open bugs](bugs/open), and [open leads](open-leads.md) | The known issues, one page each, and the suspected flaws that have no script |
| [Open work](open-work.md) | What is left of the fixes, and what they cost |
| [The targets of format 14](targets-of-format-14.md) | Each target of speed, and its latest figure |
| [Settled leads](leads-settled.md) | How each lead about a loss or a wrong answer ended |
| [The promises up to 0.2](runs/promises-to-0.2.md) | The earlier list, with its verdicts at each commit |
| [The rounds of the independent check](checks.md) | Every run of the trials, scripts and attacks, with its commit and seeds |
| [Tests that changed with format 12](changed-tests.md) | Which had been weakened, what they hid, and how each is strict again |
| [The independent check for 0.2](runs/release-check.md) | Histories aimed at the new protocols, at 4,000 tasks a second, and what they found |
| [A test of the changes that had had no tester](runs/untested-changes.md) | Short programs, freed results, exports, fewer copies and placement by names, under faults |
| [The independent check for 0.3](runs/check-for-0.3.md) | Histories aimed at stripes, zones, teams and exports, and the checks that had gone out of date |
| [The last bad and sick nights of format 15](runs/last-bad-and-sick-nights.md) | Both again with the last fixes, and sixteen stores |
| [The bad night and the sick night of format 15](runs/bad-and-sick-nights.md) | Both on a thousand nodes, before and after the fixes, and the cut of one zone of three |
| [The recorded checks before release 0.3](runs/checks-of-the-release.md) | Before and after the last fixes, and the scripts of earlier bugs |
| [The recorded check at `ae769f58`](runs/check-at-ae769f58.md) | 969,632 calls and 151 faults after the work on the bytes, with no loss or wrong answer |
| [What the limits and checks cost](cost-of-hardening.md) | On a night of 10M tasks, a fifth of the rate, a quarter more memory, and far longer waits |
| [Shapes from another hand](other-shapes.md) | Hostile jobs that ran at half the night's rate, or not at all |
| [A thousand nodes](thousand-nodes.md) | What 100 stores and 900 workers cost on one machine |
| [The first runs on separate machines](first-runs.md) | Real power cuts lost files, and after the fix did not |
| [What stops the night on separate machines](separate-machines.md) | One bottleneck after another, down to the stores' processors, and then a commit's time |

## Runs

| runs | of |
| --- | --- |
| [On one machine](runs/one-machine.md), [other shapes, faults and peers](runs/shapes.md), and [on separate machines](runs/separate-machines.md) | The versions up to format 11 |
| [What format 12's features cost](runs/format-12.md) | Each feature as it came |
| [The bytes run on separate machines](runs/holders-on-machines.md) | The first holders, on 16 and 64 machines |
| [The figures before 0.2](runs/before-release.md) | Many commits, with the last comparisons against Dask, DBOS, NATS and object stores |
| Release 0.2 [on one machine](runs/release-on-one-machine.md), and [on separate machines](runs/release-on-machines.md) | Every run behind that release's benchmarks |
| [Release 0.3 on one machine](runs/release-0.3-on-one-machine.md) | Real tasks beside their peers, the rate run and the builds; and runs of calls on one partition, which lost |
| [Release 0.3 on separate machines](runs/release-0.3-on-machines.md) | The true bytes, the bad night and sixteen stores |
| [Nights in a row](runs/nights-in-a-row.md) | Thirty small nights and three larger ones under tight memory limits, with nothing removed |
| [The true bytes on separate machines](runs/true-bytes-on-machines.md) | Format 15 against `e2210dd9`: the roofline, where the time goes, a slow link, power cuts and 240 machines |
| [Format 15 on one machine](runs/format-15-on-one-machine.md) | The night, its shapes, programs and functions, against `e2210dd9`, `xargs` and Ray |
