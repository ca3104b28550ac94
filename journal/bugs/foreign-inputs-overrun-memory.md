# Tasks that read other partitions' files overran the memory limit

**How it showed.** `foreign-inputs-overrun-memory`: 40,000 tasks each read and deleted four files of other partitions. Stores took 808 to 957 MiB with a limit of 400, and two of the tasks ended in 70 s.

**Cause.** The bound on tasks that fetch their inputs began anew at each tick, and grew with the free slots. So the whole backlog was parked at once, and borrowed every directory on its paths.

**Fix.** Each job's part counts its parked tasks across ticks, and [at most 512 fetch at a time](../../crates/os/scheduler/src/dispatch/start.rs). If none of them gets an input for three seconds they seem stuck, and no longer count, so that a partition that is down does not stop the job's other tasks.

**Test.** `outages::a_backlog_does_not_fetch_its_inputs_all_at_once`.

**Cost.** A job fetches the inputs of at most 512 tasks at a time on each partition. In an outage, it pauses for three seconds whenever that many more are stuck. Parts have two new fields in format 8.

**Open.** On a very busy machine the job now goes on, with 502 MiB and no failed query, but there were still 19 elections. The plans of one entry have no bound, and loans do not go back sooner when memory is short.
