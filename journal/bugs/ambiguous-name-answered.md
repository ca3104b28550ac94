# A name that could mean two columns was taken for the first

**How it showed.** By hand: `select t.state from (select * from tasks join jobs on …) t` gave the tasks' states, and `select max(a), max(b) … order by max` was ordered by the first. PostgreSQL refuses both. A subquery's second `state` was headed `state:1`.

**Cause.** DataFusion renames the second of two namesakes in a subquery, and so did we in a result. The first then had the name to itself.

**Fix.** Such a name is an error in `ORDER BY`, `DISTINCT ON`, `GROUP BY` and after a table's name, unless both columns are the same expression. So are two tables of one name. All namesakes get hidden suffixes, so that `select *, job` and `(select 1, 1)` are now answered, as is a subquery with fewer aliases than columns.

**Test.** Seven queries in `needed.sql`, and five in `relational/everyday.sql`.

**Cost.** Two expressions count as the same only if they are written alike.
