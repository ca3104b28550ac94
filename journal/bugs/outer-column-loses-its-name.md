# An outer query's column lost its name in a subquery

**How it showed.** By hand: in `select (select (select slots from (select o.slots) x) from m) from tasks o`, `slots` was read from `m`. `lateral (select j.tasks) x` had no `x.tasks`.

**Cause.** DataFusion calls such a column `outer_ref(o.slots)`, so the name was looked for further out.

**Fix.** It is given its name, like any other column that has no `AS`.

**Test.** Three queries in `relational/everyday.sql`.

**Cost.** None.
