# Tables whose equalities were outside their subquery were multiplied

**How it showed.** `select count(*) from (select a.id x, b.id y, c.id z from tasks a, tasks b, tasks c) t where x = z and y = z` paired every row of `a` with every row of `b`,
and timed out on 230,000 tasks. `252a270` answered it in 0.6 s.

**Cause.** With [hardly any optimizer](../sql-optimizer.md), a `FROM` list was ordered once, by its own `WHERE`, before other conditions were moved down to it.

**Fix.** When the conditions reach a chain of inner joins, a table that has no equality with those before it gives way to one that has. Every condition and every key is kept.

**Test.** `lookups_agree_with_scans_and_work_is_done_where_the_rows_are` counts the hash joins of two such queries. Without the fix each has one, and a product. Three queries in `relational/everyday.sql` check the answers.

**Cost.** None.
