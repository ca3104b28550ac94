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

**What failed.** A query that never waited could be neither timed out nor stopped by its client's death.
It was polled first, used up its task's turn in tokio, and so the timer and the socket always said "not yet".
Cancelling worked all along, through a channel that is outside that budget, which hid it. Two tests caught it.
