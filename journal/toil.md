# An entry is bounded by what it really costs

This follows [rows and dispatch at size](rows-and-dispatch-at-size.md), and changes [the sizes of entries](overload.md). All runs are of release builds, once each, on eight cores that were shared with builds, at loads of 20 to 150 on 32 cores.
So a run that passes says more than one that fails.

**First, the earlier fixes,** which had never been timed on a release build:

| job | outcome |
| --- | --- |
| 30 nights of 300,000 tasks under 800M | 5.3 to 26.7 s each, with the load; no rerun or election; 708 MiB at most. The last ten's median was 8.6 s, and the first ten's 6.8 |
| three million tasks behind one | the longest write took 0.8 s |
| six million tasks for one collector under 1G | 49,000 a second; no rerun or election; 1,185 MiB |
| 20,000 tasks with a folder each | 8,707 done in 60 s on four shared cores, and a job beside it ran |

**Problem.** Queues, entries and polls were bounded in bytes of calls. Three kinds of work have few such bytes.

1. *A partition's messages to itself.* Each entry did 32,768 rows of them, ticks too. With ten ticks in flight on each of a thread's eight replicas, a renewal stood behind 80 such entries, and one poll ran them all.
2. *Rows that must be unpacked.* In a shuffled job under 400M, an entry of 5 kB unpacked 25 MB.
3. *Reads.* When a job has failed, `run` looks through all its tasks for the failed ones, and that left every page unpacked.

**The limit.** A renewal waits for the entries in flight on its thread: two of 12 ms for each of eight replicas, or 0.2 s.

## Options

| option | verdict |
| --- | --- |
| Charge unpacked bytes to the entry's budget | Replicas pack as they see fit, so they would run one entry differently |
| Keep arriving batches in an inbox, and run them under the budget | A receipt would no longer mean that a message has taken effect, which a job's end and SQL rely on |
| **The leader measures, and logs the budget** | Chosen. The header's `easing` halves all of an entry's budgets so many times |
| Ease by the average cost of a byte | Built first. Submissions are long and cheap, and hid the batches: it eased by 1 or 2 where 5 was needed, and entries took 60 to 200 ms |
| **Ease by the dearest recent entry** | Chosen. It relaxes by one each half second |

While there is a backlog, or rows are dear, entries that work go through the window of full entries. The others only keep time and renew leases.
Three smaller rules go with that. A poll counts toil, and not bytes. Other partitions' batches travel in parts of 16 kB, and have their own queue and half of each entry.

## Ten million tasks behind one that fails, under 1G

| build | load | the other job's reruns | longest write: failure; retry | peak MiB |
| --- | --- | --- | --- | --- |
| before | 60 | 80 | 9.3; 9.5 s | 1,778 |
| eased entries alone | 100 | 48 | 8.4; 5.5 | 1,246 |
| and wide dooms as chores, with packing behind them | 57 | 0 | 2.0; 1.1 | 1,264 |
| and listing without unpacking | 111 | 0 | 3.0; 1.9 | 1,066 |
| the same again | 20 to 50 | 0 | 0.5; 1.4 | 1,199 |

The first guess, that the thread was the only cause, was wrong. With four million tasks under 400M on quiet cores, eased entries had no rerun, but writes were *refused* for 3.5 s, since the stores reached 1,055 MiB.
The next step brought that to 693. A doom that went breadth first had a message for every task in the queue at once. As a chore it goes depth first.
The third and fourth runs had 6 and 19 changes of leader. Those that were logged with a reason were handovers from stores that stuttered, with pauses of 150 ms in the first. The calmer fifth run had none.

## All-to-all mail under 400M

| build | peak MiB |
| --- | --- |
| before | 834 |
| heavy vital calls are taken more slowly as memory fills | 639 |
| and the logs' tails share an eighth of the limit | 531, 603 and 818: no gain could be seen |
| and a checkpoint after each 6 MB (dropped) | 716 |
| and four bags to a leaf | 562 |

Memory rose with the mail that was *saved*, which more checkpoints made worse. A leaf had about 80 bags of 8 kB, and each wave of senders added one to every leaf. So all mail was in use, and was copied for each checkpoint and delta.

## The leads

- When a task with ten million followers ended, under 2G, the longest write took 0.9 s, and nothing ran again.
- `hot-receiver` of four million had no election in its first three million tasks, at a load of 144. But 3,636 tasks ran again, and workers often got no answer. Its batches could fill the queue in which reports waited, so they got their own. At a load of 20 the whole job then took 59 s, with no rerun or election, and the longest write took 0.7 s. The old build was not run at that load, so the queue's own gain is not known.

## What stands in the way

- A call is never cut. A chunk of a shuffled job takes 60 to 100 ms however much its entry is eased, and a plan of a million reads about a second.
- Followers run eased entries beside the leaders, and may have more to unpack than those had.
- A delta's base and a checkpoint keep pages that a sweep has packed since, so a store that thrashes can still pass its limit by 40%. Since then, [deltas stop in a severe shortage](bugs/wide-senders-double-a-stores-memory.md).
