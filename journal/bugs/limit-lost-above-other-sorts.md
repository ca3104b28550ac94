# A `LIMIT` was lost above other sorts

**How it showed.** Two of 17,000 generated queries had too many rows. The plain form is `select * from (select * from (select … order by a, b limit 3) t order by a desc) t order by a, b limit 1`, which gave three.

**Cause.** DataFusion moves a sort down, and its limit with it. Where it then meets rows that are in order already, it drops both. That is also what happened [above a window](limit-lost-above-a-window.md).

**Fix.** While that rule runs, a sort that has a limit is told nothing of its rows, so it is neither moved nor dropped.

**Test.** Two queries in `relational/everyday.sql`.

**Cost.** Such a sort reads all its rows, also if they are in order, and is not moved below a join.
