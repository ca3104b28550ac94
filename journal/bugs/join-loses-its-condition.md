# A join lost its condition, and other faults of the optimizer

**How it showed.** `from a cross join b join c on a.x + b.y = c.z where a.x = c.x` had rows for which the `ON` was false.
About 1% of generated queries with a constant key in `ORDER BY` got "cannot plan". `where n <> 0 and 100 / n > 1` divided by zero.

**Cause.** DataFusion orders the tables anew by their equalities, and drops a key that names tables which are then on both sides of a join.
It was one more of some twenty faults in its optimizer, which had been mended one by one.

**Fix.** [The optimizer is left out](../sql-optimizer.md), but for a few rules. Tables are ordered before any join has keys.

**Test.** Five queries in `relational/everyday.sql`. The joins are wrong without it, and the others fail.

**Cost.** See there.
