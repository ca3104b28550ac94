# The field's words

**Problem.** We had built ReadIndex, leadership transfer, wound-wait and a Lai-Yang snapshot, and named none of them. In their place stood about forty words of our own.
An expert had to work each out again, and a newcomer could not look it up. "Seal" and "suspect" had two meanings each, and nine types were called `Place`.

**How.** A script renamed what is always a term, such as "tape" and "parcel", in code and prose alike. Words that are also plain English ("record", "found", "life")
were changed by script in identifiers, folder by folder, and by hand in sentences. No behaviour changed. Old names are not kept as aliases: there has been no release.

**What went wrong.** A rename can compile and still change meaning, if the new name is already in scope. Every function that had both names was read, and none was captured.
The script took verbs for nouns (`machine_lives` became `machine_incarnations`), left a clap argument that named `found` in a string,
and made a thread called `replica thread-0`. All of that compiled, and was found only by reading the diff.

The other files of this journal keep the words in which they were written.

## Words

| was | is |
| --- | --- |
| tape; attachment | blob log; blob |
| record; parcel; to post; `hear_*` | partition message; batch; to send; `on_*` |
| heir; handover; life | transferee; leadership transfer; incarnation |
| suspect or rejoining replica; inquiry; testimony | recovering replica; recovery request; recovery response |
| suspect task | poison task |
| founding; founder; forcing | bootstrap; initial store; unsafe recovery |
| warden; generation | placement controller; configuration |
| image; patch; to leap | snapshot (of one partition); delta; to apply a delta |
| snapshot (of the cluster) | global snapshot |
| grant; ticket; orders; a worker's claim | session; lease id; assignments; session proof |
| market; visitor | balancer; worker row |
| seal (of a directory); age; claim (on a name) | read lock; wound-wait timestamp; lock request |
| shortcuts; witness (of a lookup); to disturb | path cache; read set; to invalidate |
| answers | dedup table |
| turnstile; badge; crew | I/O throttle; salt; I/O threads |
| patience (in an election); courtesy; hushed; shunned | election timeout; stagger; quiesced; slow |
| setback; mishap | `AttemptError`; `SandboxError` |
| shard (a thread) | replica thread |
| story (a scripted test) | scenario |
| mail (in the manual) | messages |

A job is still *sealed* when all its tasks are in, and the simulator still prints a seed's *story*. The `mail` commands and tables keep their names.

## Names that scripts may use

| kind | was | is |
| --- | --- | --- |
| flag of `store` and `deploy/install` | `--found` | `--bootstrap` |
| flag of `store`, `up` and `bench` | `--shards` | `--replica-threads` |
| flag of the simulator | `--forcing` | `--unsafe-recovery` |
| flag of the fault trials | `--patches` | `--deltas` |
| a replica's role, in SQL and `status` | `rejoining` | `recovering` |
| key of a stuck partition, in `status --json` | `rejoining` | `recovering` |
| key in `node abandon --json` | `forced` | `recovered` |
| kind in the table `events` | `forced` | `unsafe_recovery` |
| metric | `tablestack_shards_silent` | `tablestack_replica_threads_silent` |
| metric | `tablestack_replica_rejoining` | `tablestack_replica_recovering` |
| metric | `tablestack_outbox_parcels` | `tablestack_outbox_batches` |
| alert | `TablestackShardSilent` | `TablestackReplicaThreadSilent` |
| log target | `tablestack_store::shard` | `tablestack_store::replica_thread` |
| in a store's folder | `tapes/`, `logs/*/badge` | `blob_logs/`, `logs/*/salt` |
| in a cluster's folder | `store-N.founded`, `founding.json` | `store-N.bootstrapped`, `bootstrap.json` |
| test target | `--test stories` | `--test scenarios` |

No command, SQL table, SQL column or Python name has changed.

## Further words of the code

[The glossary](../docs/architecture.md#glossary) has the words that operators meet. Comments and this journal also use these.

| word | means |
| --- | --- |
| application | The services that a database runs, such as the operating system or the example bank |
| balancer | The part of the scheduler that moves workers to the partitions that have ready tasks |
| block | One MiB of a large file; or, in a submission, up to 4,096 lines of the job file |
| call | A request to run a stored procedure. An *entry* of the log holds many |
| chunk | The lines of one block of a job file that go to one partition |
| cold start, revived | A recovery in which a partition's replicas have only each other's word; and a replica whose cold start has turned out to be from an old disk |
| claim | A queue's right to go first within its priority, once its turn has come and its task could not start |
| configuration | One set of a partition's voters, and their excuses. The next configuration differs by one voter, or one step of an excuse, at most |
| dedup table | A partition's first answer to each call id, by which a repeated call takes effect once |
| descent | A run through a job's waiting wide tasks, widest first |
| exchange | A worker's one call: it reports results, renews leases and lends slots. The partition pushes new tasks back, as *assignments* |
| fence | A worker that cannot renew its leases stops their tasks, before anybody else can be given them |
| folded | A small job's tables on one partition, packed into a single page once its tasks there have ended |
| footprint | A task's slots, resources, labels and rough amount of memory. The ready queues are ordered by it |
| history | A cluster's bootstrap, and its unsafe recoveries since |
| holder, holding | A process that keeps volumes on its disk; and its copy of one volume, which is *whole* once it has every live block |
| home, loan | The partition that keeps a name's row, and that row's stay at another |
| incarnation | One run of a replica or a worker. Each start draws a new id |
| intent | A commit's short hold on a name whose home is elsewhere, which the home grants or denies at once |
| keeper | The small process that starts a task's program, and ends all that the program started |
| kernel | The operating system's services, as one application of the database. It has nothing to do with Linux's |
| leadership transfer | A leader gives its leadership to a follower, the *transferee* |
| learner | A replica that takes the log and does not vote, while it is being copied to a store |
| life | An incarnation of a replica, with a number that orders it among the others |
| lock request | A parked transaction's demand for one name's row. It keeps the row from younger transactions |
| operator's query | The [check of capacity against leases](../docs/sql.md) that benchmarks run every second |
| out of step | Partitions that come from different times, as after a restore of only some folders |
| partition message | One thing that a partition tells another. A *batch* is a numbered group of those, and a *stream* the sequence of batches from one partition to another. Plain *messages* are what tasks and mailboxes send |
| pin | To save a block's hash on partition 0, before its tasks are sent |
| placement controller | The part of partition 0's leader that notes which stores answer, and collects the reports of moving partitions |
| poison task | A task under which three workers have died |
| probation | The start of an attempt of a poison task. If one more death would fail the task, its worker process has no other task on probation meanwhile |
| reader bit | A home's note that another partition's tasks may rely on a name, which their walk has passed |
| renewal | A heartbeat that a worker sends beside an exchange that is overdue. It only keeps the leases |
| replica thread | A thread of a store that runs several replicas |
| reserve, reservation | The leases that a worker holds ahead of its slots, and one of them. It is *promoted* when it gets slots. One that is returned, or whose worker dies, is *stranded* |
| scenario | A scripted test of a few replicas or kernels; or what the simulator draws from one seed |
| sealed | A job whose tasks have all been submitted |
| second opinion, set aside | A free attempt on another node, after a failure that [may be the worker's](../docs/jobs.md); and what becomes of a worker that fails what others finish |
| section | Up to 256 KiB of a long task's lists, which are submitted, kept and fetched in that size |
| service | Some declared tables, with the stored procedures on them |
| session | A worker's stay at one partition, and the row there with its slots and leases. A *SQL session* is a connection to the SQL port |
| shape | A kind of job that benchmarks generate |
| snapshot | One partition's frozen tables. A *global snapshot*, which a query reads, has one of each partition |
| staged | Effects that an attempt has reported before its outcome. They are unseen, and [bounded](../docs/limits.md) |
| subscriber | A client to which a leader pushes news, as it pushes assignments to a worker |
| tick | 100 ms, as a leader counts them into its log. It counts its short pauses, but not a stall |
| turn | A task's right to run next, among those that have lost a race to replace one file |
| unsure save | A save by a client that could not ask partition 0 for the epoch |
| view | A table in SQL that is put together from stored tables, such as `tasks`. The stored tables themselves are in `sys` |
| volume, owner | A file of blocks with one writer, of which several holders keep a copy; and the partition whose rows say what it contains |
| weight | An estimate of the memory that a call takes on one replica, which the store makes before it logs the call |
