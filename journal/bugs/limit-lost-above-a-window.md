# A `LIMIT` above a window was lost

**How it showed.** One of about 1,800 generated queries gave all its rows: `select a, rank() over (partition by a order by b desc, c) as r, c from … order by a, r, c limit 2`, where a filter had made `b` constant.

**Cause.** DataFusion makes a `LIMIT` part of its sort. It found that the window's rows were in that order already, and removed the sort with its limit.

**Fix.** Above a window it is made to forget what it knows of the columns, as above an outer join and [a union](first-rows-of-a-union.md). So the sort stays.

**Test.** A query in `relational/everyday.sql`.

**Cost.** Rows that a window has sorted are sorted again, for `ORDER BY` or for another window.
