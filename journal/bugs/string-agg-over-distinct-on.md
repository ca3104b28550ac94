# `string_agg` over `DISTINCT ON … ORDER BY` was not sorted

**How it showed.** By hand: `select string_agg(id, ',') from (select distinct on (id) id from tasks order by id desc) t` joined the ids as they came.

**Cause.** The sort of a subquery is kept under `string_agg`, but that of `DISTINCT ON` is no operator of its own until later.

**Fix.** It is kept in the same way.

**Test.** A query in `relational/everyday.sql`.

**Cost.** The sort is done.
