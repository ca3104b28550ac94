# `INTERSECT` and `EXCEPT` kept the narrower of two integers

**How it showed.** By hand: `select n << 31 from (select 1 as n intersect select slots from tasks) t` gave -2147483648 for 2147483648.

**Cause.** DataFusion makes a join of them, which shows the rows of the left side in their own type.

**Fix.** The left side is widened first.

**Test.** Three queries in `needed.sql`.

**Cost.** None.
