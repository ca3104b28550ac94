# SQL: send the bottom of the physical plan to the images

**Problem.** A count by state over 10 million tasks must take under a second, and a query every second
must cost a night under 5%. The rows are in frozen images on several stores. Sent to one store as they are,
`tasks` alone is well over a gigabyte.

**Options**, weighed by reasoning.

1. *Send rows, and plan everything on the coordinator.* Simple, and bound by the network.
2. *A scan request of our own*, with comparisons, `count` and `sum`. Every other function would fall back to
   1, and we would be writing a second query engine.
3. *Send SQL text*, unparsed from the logical plan. A query that does not survive the round trip gives a
   wrong answer silently, and partial aggregates have no SQL form.
4. *Send the physical operators*, encoded by `datafusion-proto`.

**Choice.** 4. A scan has one output for each partition. One optimizer rule, the last, finds the operators
above it that treat each output alone (filter, projection, limit, partial aggregate, top-k) and ships that
chain. It knows no function by name, so `avg`, percentiles and `count(distinct)` move too. A store runs its
own partitions' fragments through a connection to itself, so there is one path, and small tests take it.

A partition cannot finish most rows alone: it lacks job names, paths, and the mail on its way to it. Joins on
the coordinator would have kept filters on exactly those columns from moving. So a table first asks the
images small typed *questions*, and then *gives* each partition what it lacks. Paths are found from the root
down, which also hides whatever a deleted directory still holds. The cost is that the coordinator keeps every
directory below the queried prefix in memory, counted against the limit.

**Holding images.** A replica's image expires in 3 s, and while it lives each write copies its page. So the
SQL service holds what it needs by an open connection, which ends with the query or with its coordinator,
and then tells every store to release the epoch. A partition that hears of the release first freezes nothing.
Holds are taken late, so a query depends only on partitions that it reads.

**The wire.** `datafusion-postgres` and its catalog turn on all of DataFusion's default features (Parquet,
four compressors), and no dependant can turn them off. And pgwire's query loop collects all rows of an
extended query before it sends one, reserves memory for as many rows as the client names, and hears a
cancellation only until the first row. So we take pgwire's messages and SCRAM, and the loop is ours. psql's
`\dt` and `\d` are recognised and rewritten. The price is that tools which browse `pg_catalog` do not work.

**Panics.** DataFusion is large, and any client's text reaches it. Release builds now unwind, and a store
aborts on any panic except on the threads that run queries, which only read. What unwinding costs the night
was not measured.

**Measured** on 32 cores that other work kept busy (load average 42 to 53), with three stores, 16 partitions
and 2,000 workers, after a job of 10 million tasks that only sleep. Each figure is of 11 queries in one run.

| query | median | worst | target |
| --- | --- | --- | --- |
| one task, by job and id | 13 ms | 20.5 ms | 20 ms |
| capacity against leases, at rest | 20 ms | 30 ms | 100 ms |
| the same, each second of the run, at 303,000 tasks a second (33 queries) | 294 ms | 615 ms | 100 ms |
| count by state | 140 ms | 171 ms | 1 s |

At a load average near 200 the medians were 67, 94, 1,056 and 563 ms. So the target is missed while the cores
are saturated.

**Where it waits** was traced later, in nights of 700,000 tasks at load averages of 80 to 115. These are medians in ms, of one run each.

| | three runs as it was | with the map read beside the opening | and at normal priority |
| --- | --- | --- | --- |
| partition 0 commits the new epoch | 72, 68, 99 | 91, 52, 133 | 117, 56, 67 |
| then the map is read | 63, 29, 41 | 0 | 0 |
| the slowest of 16 partitions commits an entry of that epoch | 439, 280, 299 | 303, 255, 480 | 383, 358, 486 |
| meanwhile and after, the session waits for a core | 438, 150, 234 | 291, 246, 331 | 75, 78, 129 |
| the whole query, which takes 13 to 18 ms of the session's CPU | 1,052, 546, 698 | 654, 597, 885 | 668, 637, 749 |

So a query waits mostly for the partition that is furthest behind, as tasks do: their p99 was 310 to 590 ms in those runs. The map is now read
beside the opening, a gain that the totals are too noisy to show. Priority stays low, since raising it did not show in them either. That last commit
cannot be skipped: a leader that froze without it might be replaced by one that commits more under the old epoch, which another
partition's image could then depend on.

What a query each second costs a night could not be told from the noise. At load averages over 100, nights of
2 million tasks took 96 and 107 µs of store CPU a task with it, and 97 and 103 without, while their rates
ranged from 38,000 to 103,000 a second. `bench` prints all these figures, under `sql`:

```sh
tablestack bench --tasks 10000000 --workers 2000 --worker-processes 4   # and again with --no-operator-query
```

**What failed.** A query that never waited could be neither timed out nor stopped by its client's death.
It was polled first, used up its task's turn in tokio, and so the timer and the socket always said "not yet".
Cancelling worked all along, through a channel that is outside that budget, which hid it. Two tests caught it.

A limit on the depth of the parsed statement was meant to keep planning short. But the parser itself reads a
call's arguments twice, so 40 nested calls never came back from it. The limit is now taken on the tokens too,
and counts a `WITH` query each time that it is used. There are other such shapes, which is why
[a session can now be killed](sql-runners.md).
