# `count(distinct text)` with many groups ran out of memory

**How it showed.** `select id from tasks group by id having count(distinct worker) > 1` ended its session with `53200`, for 30,000 groups with `--sql-memory=100M`.

**Cause.** DataFusion's accumulator for texts sets some 8 KB aside in each group. One of the rules that are [now left out](../sql-optimizer.md) had turned a lone
`count(distinct …)` into two groupings. Beside another aggregate it had always failed so.

**Fix.** An accumulator of our own, a plain set that begins empty. 200,000 groups now fit in those 100 MB.

**Test.** `sql::limits::distinct_texts_are_counted_in_many_groups`, which fails without it.

**Cost.** One allocation for each distinct text.
