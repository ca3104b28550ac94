# Some ways to write an equality made a join compare each row with each

**How it showed.** `tasks a join tasks b on coalesce(a.id = b.id, false)` took 0.1 s on 100,000 tasks at `252a270`, and ran into a limit of 3 s at `fe4a60e`.
So did `true = (a.id = b.id)`, `(a.id <> b.id) = false`, `(a.id = b.id) <> false`, `a.id between b.id and b.id` and `case when true then a.id = b.id end`. `(a.id = b.id) = true` [had been mended](constants-hide-keys.md).

**Cause.** The rule that saw through these is [left out](../sql-optimizer.md).

**Fix.** Each is written as the plain comparison. `coalesce(x, false)` becomes `x IS TRUE`, and that becomes `x` only among the conditions of a `WHERE`, a `HAVING` or an `ON`, where null is as good as false.

**Test.** Six plans in `lookups_agree_with_scans_and_work_is_done_where_the_rows_are`, which fails without it. Four queries in `needed.sql` check the answers.

**Cost.** None.
