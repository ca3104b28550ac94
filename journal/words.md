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
