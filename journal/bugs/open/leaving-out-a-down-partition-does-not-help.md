# leaving-out-a-down-partition-does-not-help

While a partition is down, queries of `workers` and `messages`, and some of `tasks`, fail even with `partition_id <> N`.

**Who found it.** A model that tested SQL.

**How it showed.** [Its script](../../../checks/known/sql/leaving-out-a-down-partition-does-not-help.py) has the steps. The bug breaks Q24 of [the promises](../../../checks/PROMISES.md). One run ended with:

    4 of 4 queries with `partition_id <> 2` failed: ["the manual's first query", 'a list of tasks', 'workers', 'messages'] {'error: partition 2 is unavailable (it has no leader); see `tablestack status`'}

**Likely cause.** Those views ask every work partition, whatever the filter.

**Not fixed.** No fix was tried.
