# A union with an empty side lost the other side's rows

**How it showed.** One generated query had no rows. Its plain form is `select * from (select slots as a from tasks where false union all select * from (select * from (values (1), (2)) v(a) where a = 2) t) u where a = 2`.
A side also becomes empty if a condition contradicts its constants. Others of that form failed with "Invalid comparison operation".

**Cause.** DataFusion puts the side that is left in the union's place. A condition then passes below that side's casts unchanged, and compares an `integer` with a `bigint`. Two equalities of different types it takes for a contradiction.

**Fix.** The rule that removes what stands above an empty table is left out.

**Test.** Five queries in `relational/everyday.sql`, of which three fail without it.

**Cost.** A join with a side that is known to be empty may read its other side.
