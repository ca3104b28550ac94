# Tasks that read other partitions' files overran the memory limit

**How it showed.** `foreign-inputs-overrun-memory`: 40,000 tasks each read and deleted four files of other partitions. Stores took 808 to 957 MiB with a limit of 400, and two of the tasks ended in 70 s.

**Cause.** The bound on tasks that fetch their inputs began anew at each tick, and grew with the free slots. So the whole backlog was parked at once, and borrowed every directory on its paths.

**Fix.** Each job's part counts its parked tasks across ticks, and [at most 512 fetch at a time](../../crates/os/scheduler/src/dispatch/start.rs). If none of them gets an input for three seconds they seem stuck, and no longer count, so that a partition that is down does not stop the job's other tasks.

**Test.** `outages::a_backlog_does_not_fetch_its_inputs_all_at_once`.

**Cost.** A job fetches the inputs of at most 512 tasks at a time on each partition. In an outage, it pauses for three seconds whenever that many more are stuck. Parts have two new fields in format 8.

**The rest of it.** On a very busy machine that left 502 MiB and 19 elections, for three reasons. Each level of a path plans its task anew, so 512 tasks with 40 directories each were still far too many for an entry.
The bound was for each job alone. And under load a healthy partition seems down, so tasks let go of their loans, which then fell idle and had to be borrowed again.

Now the fetching tasks have at most 2,048 directories to pass in all, but are never fewer than 64. Jobs that fetch share these bounds. And the loans that a transaction lets go of stay for 20 s more, unless they are recalled.
The tests are `fewer_tasks_fetch_their_inputs_at_once_if_those_lie_deep`, `many_jobs_do_not_fetch_their_inputs_all_at_once_either` and `what_a_transaction_has_let_go_of_stays_at_hand_for_a_while`, in `outages`.
The script, once each, with a load average of about 400 on 32 cores:

| | parked at once | memory, with a limit of 400 MiB | elections | tasks done in 70 s |
| --- | --- | --- | --- | --- |
| before | 13,499 | 456 MiB | 15 | 6,447 |
| after | 1,583 | 388 MiB | 3 | 14,871 |

Three later runs, with load averages of about 200, took 373 to 437 MiB and had 0, 3 and 30 elections, so the script's limit of four is not always kept on such a machine. Where the logs give a reason, a leader that was
starved, slow or stuttering had handed over. Sampled once, a store's replica threads were busy 12% of the time.
On a quiet machine all 40,801 tasks ended, with 397 MiB, no election and no failed query. Loans still go back no sooner when memory is short.

That costs a job with deep inputs speed where round trips are long, since fewer of its tasks wait for them side by side. Format 9 has one more counter.

## Its elections

The script allows four, and on a busy machine it still has more. Three runs of the release build of `fe4a60e` kept their logs, on 32 cores that builds were filling:

| the cluster had | load average | tasks done in 70 s | memory | elections | reruns |
| --- | --- | --- | --- | --- | --- |
| any core | 212 | 21,231 | 396 MiB | 20 | none |
| two cores, shared with the builds | 121 | all | 345 MiB | 3 | none |
| one core, likewise | 206 | 2,899 | 321 MiB | none | 693 |

Ten of the 20 came within 0.2 s, each right after its leader had logged `this store is starved of CPU; transferring a leadership`. The other ten took the same partitions back to the stores that had them before, 15 to 28 s later.
The three of the second run were such returns too. So no leader was voted out for missing its heartbeats, as in this bug. These are the [hand-overs](../overload.md) that a starved store is meant to make, and they failed no query.
In the third run, workers got no answer in time and lost their sessions. That is the known issue [`starved-store-reruns-tasks`](starved-store-reruns-tasks.md). Nothing was changed, in the system or in the script.
