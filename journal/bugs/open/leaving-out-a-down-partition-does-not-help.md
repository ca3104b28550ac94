# leaving-out-a-down-partition-does-not-help

While a partition is down, queries of `workers` and `messages`, and some of `tasks`, fail even with `partition_id <> N`.

**Who found it.** A model that tested SQL.

**How it showed.** [Its script](../../../checks/known/sql/leaving-out-a-down-partition-does-not-help.py) has the steps. The bug breaks Q24 of [the promises](../../../checks/PROMISES.md). One run ended with:

    4 of 4 queries with `partition_id <> 2` failed: ["the manual's first query", 'a list of tasks', 'workers', 'messages'] {'error: partition 2 is unavailable (it has no leader); see `tablestack status`'}

**Likely cause.** Those views ask every work partition, whatever the filter.

**Not fixed.** No fix was tried.
From reading the views, the filter alone cannot mend it. A message or a new task that is in the outbox of the partition that is down is a row of another partition, and a worker's row depends on every partition at which it has stayed. Not asking that partition would leave such rows out, or make them wrong, also on a healthy cluster.
