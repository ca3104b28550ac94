# `string_agg` over a sorted subquery was not sorted

**How it showed.** By hand: `select string_agg(id, ',') from (select id from tasks order by id) t` joined the ids as the partitions sent them. PostgreSQL does not promise that order, but its manual suggests this form, and it keeps it.

**Cause.** DataFusion drops a sort that no operator above it asks for.

**Fix.** Under a `string_agg` that names no order, the sort gets a limit that nothing reaches, and is then kept.

**Test.** Three queries in `relational/everyday.sql`.

**Cost.** The sort is done, and a condition outside the subquery is applied after it.
