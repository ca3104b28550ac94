# Stores believe no client's stamp

A clock that is ahead is now [braked](bugs/clock-stays-ahead.md), and it follows [a majority of the wall clocks](bugs/two-wrong-clocks-move-the-cluster.md).
Saves are now [in order also while partition 0 does not answer](bugs/snapshot-of-two-programs-out-of-order.md).

**Problem.** [The cut](snapshots.md) is consistent because every frame carries its sender's epoch, clients' frames too. That was wrong in two ways.
It was too trusting: one read stamped with the last epoch ended all queries for good, and a stamp could move the clock. And it was too little:
the epoch travelled only with a connection, so 22 of 1,029 snapshots had a message without the file that the same thread had saved before it.

## Whom to believe

A worker's stamp cannot simply be ignored. It frees a slot at one partition and lends it to another, and only its stamp keeps a snapshot from counting the slot twice.

| option | why not |
| --- | --- |
| Sign stamps | Stores share no secret. And a signature proves what a client has heard, not how long ago |
| Believe a little: a token bucket for each shard | Shards hear each other, so 64 buckets add up. An attacker gains for ever |
| Hold the call until the store has caught up | A queue that needs a bound, and a wake-up of its own |
| **Refuse it, and ask other stores for their clocks** | Chosen. The client's retry is the queue, and a liar harms only itself |

The retry keeps its stamp, so a leader whose clock is a little behind gets there. After half a second the client gives the stamp up: it came from a store that died before telling
anybody, or from before a restore.

I had thought that the time could just be dropped from requests. But `verify` demands that a task held its slots for its whole sleep, by the stores' clocks, and the workers' stamps were what made that so.

- If the stores' clocks run slow, a client's now pauses for them, and a `sim` task sleeps on until that clock agrees.
- If all stores restart while the cluster's clock is ahead of their wall clocks, the outage is simply missing. Only workers have counted it. So then, and only then, clients may bring
  the clock up to 15 s past the end of the log. The limit is fixed by what was on disk, so it cannot be used twice.

The independent check then moved the clock by 95 years with one store's wall clock. Stores now tell each other theirs, and follow the second highest.

## Saves in order

Sharing the epoch within a process mends the script. It does not mend two commands in a shell, or a program that writes through the mount and then sends mail, and users would call each of those one client.
The channel between them is hidden from the cluster, so somebody has to wait.

| option | costs | why not |
| --- | --- | --- |
| Hold answers from after the cut until every leader has heard of the epoch | nothing, until a store is silent | Then every query stalls every client, or the hold times out and promises nothing |
| Announce an epoch first, and hold new calls until it is opened | the same | A partition that missed the announcement must be left out, so queries fail when they are most wanted |
| Keep the epoch in a file, for all of a user's processes | a read of the file | The mount's service and the shell need not see the same folder, and nobody would notice |
| **Ask partition 0 before each save** | a read, shared by calls that wait together | Chosen. Workers' exchanges and submitted chunks need none, so the night pays nothing |

No partition may depend on another, so a client waits half a second for partition 0 and then goes on with its process's epoch, until that answers again. The order across
processes therefore holds while partition 0 serves; when it is down, no new snapshot can begin.

**What it costs.** More than we had guessed. These are messages through named mailboxes in 4 s (`mail_load`, three stores on one machine, the two commits in turn).
Other changes lie between the two commits, so not all of the loss need be this read's.

| mailboxes, senders, window | `7d4ea00` | `f57f1d3` | loss of the median |
| --- | --- | --- | --- |
| 1, 1, 1 | 1,676; 1,680; 2,196 | 1,066; 1,199; 1,432 | **29%** |
| 16, 64, 64 | 400,553; 391,754; 479,978 | 272,686; 307,828; 319,417 | **23%** |
| 16, 1, 4,096 | 15.0M; 15.0M; 17.9M | 12.7M; 13.9M; 14.9M | 7% |

Messages between tasks travel in exchanges, and do not pay it. A way to win it back would be to send the read and the save together, and have the leader hold the save for the read's answer. That is not built.

## How it works in format 12

A client can carry a cause from one partition to another. So a call carries the newest epoch and time that its process has heard of, and a leader refuses the call until the leader
has heard as much from a store. Before a client saves anything it also asks partition 0 for the current epoch, so what separate
processes do one after another is in order too. A worker does the same before it reports a program's result. If partition 0 does not answer, the client tells the partition that its save is *unsure*, and goes on.
A query that finds a new one in its snapshot has the partition hold them back for a second, renews the holds that it has lately needed elsewhere, and begins again.

The cluster's *clock* never goes back. It moves up to the second highest of the stores' wall clocks, so one wall clock that is wrong changes nothing. Only a cluster's sole store believes its own.
While the clock is over 50 ms ahead of that wall clock, it runs an eighth slow, and measured durations are that much too short. A lead of over a day is kept. Leases count ticks and snapshots count epochs,
so neither is affected. `status` warns when any wall clock differs from the cluster's by over a second.
Files show the *date*, which is the clock's time unless that is over a second ahead. Then the date is set back to the wall clocks, and follows them until the lead is gone. Each entry logs the lead. Saves are ordered by the clock, never by the date.
