# SQL: send the bottom of the physical plan to the images

> Since then, [each session is a process](sql-runners.md), and only operators that are known to be cheap are sent to the rows. [Subqueries run first](sql-subqueries.md).
> [What a store allocates is bounded](sql-memory.md), and [expressions are our own](sql-expressions.md).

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
are saturated, and [the snapshot is why](snapshots.md#where-a-query-waits).

What a query each second costs a night could not be told from the noise. At load averages over 100, nights of
2 million tasks took 96 and 107 µs of store CPU a task with it, and 97 and 103 without, while their rates
ranged from 38,000 to 103,000 a second. [On an idle machine](runs/one-machine.md#queries) it was later at most 4 to 6%. `bench` prints all these figures, under `sql`:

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

## The rules in detail

Simple filters and projections, one grouping, or one sort of up to 10,000 rows run where the rows are.
Rows travel to the session for `||`, `replace`, `repeat`, regular expressions, long or varying `LIKE` patterns, `DISTINCT` aggregates, `string_agg` and percentiles.
