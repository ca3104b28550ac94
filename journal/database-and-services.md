# A database, with the operating system on top

**Problem.** The kernel was one struct with 161 methods, any of which could reach any table. 15 of the 52 dependencies between its modules pointed upward.
The Raft leader knew sessions and assignments, one enum held every call and another every partition message, and SQL saw 19 hand-written views of 41 stored tables.
The next steps (a reserve, a rival protocol for names, cold rows, block servers) each change one service or the database alone, and there was no such thing as either.

These choices were made by reasoning, before any code. Only the result was timed, so the options have no numbers of their own.

## Where the application's type ends
| option | for | against |
| --- | --- | --- |
| a type parameter on replica, store, SQL and the simulator | no virtual call, no downcast | `<A>` on nearly every type of 30,000 lines, all compiled again in each binary and only after the services |
| **a trait object, at the boundary of a service** | those crates are written and built once, side by side with the services | a virtual call and a comparison of type ids for each call or message; views and tests downcast |

A task takes about five calls and messages and 25 µs in the kernel, so the indirection cannot matter. `Application` is where the types end.

## How the scheduler reaches files and mail
A task's commit spans three services, in one transaction.

| option | why not |
| --- | --- |
| the scheduler *owns* the other two as private fields | The simplest, with no context type. But no second service could ever call files |
| `&mut Files`, with private tables | Views must read the tables, and then the scheduler could too |
| partition messages between services | Not one transaction |
| **opaque handles in a context: `Namespace` and `Post`** | |

The file service used to call `resume_commit` and `resume_start` in the scheduler, from the middle of a purge or a lookup. It now lists what it has woken, and the scheduler takes that list on
`Resume`, which the engine repeats until the partition's own messages are done. So a task that a purge wakes goes on later in the same entry, and no longer at once.

A service's context is an associated type with a lifetime, and is passed by value. Behind `&mut`, that lifetime is early-bound, and a plain `txn: &mut Txn` in an implementation would not match it.

## Messages to the own partition are encoded
They were a queue of enum values. The engine cannot hold such a queue without knowing the enum, and one queue for each service would lose their order, on which links and frees rely.
So they take the path of all other messages, which also removed a second path. The price is an encoding and a decoding of each, and three more bytes.

## A broken invariant does not panic
TigerBeetle asserts and crashes. Here every replica would crash at the same entry, and again at each restart, so one bug on one task would stop a partition for good, which we had just
spent a round on making impossible. Going on is what the 48 silent returns did before. Now such a step is given up *loudly*: an error in the log, an event, a counter, a line in `status`, and a panic in every test.

## Refusals
A generic `Refusal<E>` would have given each service's client another error type. Instead a service's reason travels encoded inside the database's `Refusal`, with its words, and `named()` gets it back,
as `anyhow` downcasts. So a client can show a reason that it does not know. The price is that the compiler no longer checks that a match on refusals is exhaustive.

## What stayed in the database
The map, the table of events, backpressure on streams and uploads. Replication needs the first, and any application the rest. So the cluster service has procedures and views, and no table of its own.
Views are one crate, with a module for each service, and not part of the services' crates: most join several services, and they would have put DataFusion under the simulator.

## The guide, tried by a newcomer
Somebody who had not seen the code added a service of named locks, with one table and two procedures, and ran it on a cluster. The service compiled at the first try.

| | written or edited by hand | written anew by a test or by cargo |
| --- | --- | --- |
| the service | 8: its manifest, source and a link to the lints; two other manifests, the kernel, the format's version, the table of roles | 3 |
| a column of an existing table | 3: its row, its procedure, the format's version | 2 |

The guide did not say how to connect a client, and the format's test kept a fixture from a run that had failed, which then failed the next. Both are mended.

## What it cost
Nothing that we could measure. Nights of 5M tasks (`--seed 270103`, 2,000 workers in four processes) on an otherwise idle machine of 32 cores, in turn. All were verified.

| | tasks/s | store µs a task | worker µs a task |
| --- | --- | --- | --- |
| before, `48cf1d5` | 167,699; 174,337; 163,105; 186,810 | 79, 65, 64, 59 | 36, 38, 38, 36 |
| after, `8f4bedd` | 166,160; 216,142; 179,136; 237,753 | 62, 63, 62, 59 | 37, 37, 37, 35 |

The rates follow the disk more than the code, so the higher median is no claim. Callgrind counts 2.8% more instructions inside the kernel. The first count was 3.8%, before single bytes were encoded without `memcpy`.
A task's mail is now copied into its receiver's bag as it arrives, undecoded, which pays for part of the encoding of the partition's own messages.

**A trap that we did not foresee.** A tree's leaves hold `4096 / size_of` rows, so a new column can change where replicas cut them, and then their pages differ. Such a table pins its leaves, and [the format's test](versioned-formats.md) says to what.

## How it works in format 12

A procedure gets its own service's tables, and a [`Txn`](../crates/db/engine/src/txn/mod.rs) for all else: the time, the outboxes, values stored out of line, and the table of events.
It checks first and writes afterwards, so there is no undo. The log's *entries* hold many calls each, and a service can do work once for a whole entry:

```text
 Begin ─▶ call, call, a batch of messages, call ─▶ Tick ─▶ Resume ─▶ Finish ─▶ answers, pushes and batches leave
                                                           ▲    │
                                                           └────┘ the partition's messages to itself, up to a budget
```

Work for which nobody waits, such as freeing deleted rows, is put off as [*chores*](../crates/db/engine/src/streams/chores.rs). Each entry does a few hundred rows of those.

Most rows are in no cache when a call needs them. So calls are decoded a group at a time, and a service may [warm](../crates/db/tables/src/warm.rs) the cache for a whole group of calls or messages
before the first runs. This is *group prefetching* (Chen et al., 2004).

Any replica that runs the entries gets the same tables, because time too comes from the log. The leader stamps each entry with the time, and with the *ticks* that have passed, one every 100 ms.

A call that a client repeats takes effect once, because the partition keeps the first answer to each call id in its *dedup table*. That does the work of Raft's client sessions (Ongaro, 2014, section 6.3).

A row that must exist and does not is a *broken invariant*. A panic would stop every replica at the same entry, for good. So the procedure gives up that step,
and the partition records an event, which `status` reports from then on. In tests it does panic.

A service can also have the leader *push* news to a *subscriber*, over the connection of that subscriber's last call.

Each is a crate, and [the kernel](../crates/os/kernel/src/lib.rs) hands each only its own tables. A task's commit spans three services, in one transaction. So the scheduler also gets
a `Namespace` and a `Post`, through which it calls the file and mail services and sees none of their tables. Those never call back: the scheduler asks what they have woken.
