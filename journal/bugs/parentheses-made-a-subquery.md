# Clauses after a query in parentheses applied to its result

**How it showed.** By hand: `(select job from jobs order by job limit 3) offset 1` gave two rows where PostgreSQL gives three, and `(select … limit 2) order by job` sorted two arbitrary rows.

**Cause.** PostgreSQL adds such clauses to the query inside. DataFusion runs that first.

**Fix.** The parentheses are removed, and a clause that is then there twice is an error, as in PostgreSQL.

**Test.** Five queries in `relational/everyday.sql`, and one in `needed.sql`.

**Cost.** `(select … order by a limit 3) order by b`, which PostgreSQL refuses, must now be written with a subquery in `FROM`.
