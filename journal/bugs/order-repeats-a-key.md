# An order that repeats a key failed in `string_agg` and `DISTINCT ON`

**How it showed.** `string_agg(id, ',' order by slots, id, slots)` and `select distinct on (job) job, id from tasks order by job, id desc, 1` failed inside the engine, with `22000`.

**Cause.** DataFusion's aggregates keep one column for each key that is written, but sort by each only once. For `string_agg`, a rule that is [now left out](../sql-optimizer.md) had hidden that.

**Fix.** A key that comes again is dropped while the query is typed. Two keys that become the same only when their constants are worked out, such as `coalesce(null, a), a`, are [dropped later](keys-repeat-once-folded.md).

**Test.** Two queries in `relational/everyday.sql`, which fail without it.

**Cost.** None.
