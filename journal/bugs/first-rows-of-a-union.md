# `UNION ALL … ORDER BY … LIMIT` gave the wrong rows

**How it showed.** One of 4,000 generated shapes differed on a new seed. Its plain form is `select id, job from tasks where job = 'bad' union all select id, job from tasks where job = 'good' order by job desc, id desc limit 2`, which gave tasks of `bad`.

**Cause.** DataFusion sorts each side on its own, and leaves out a key that is constant on each. But the sides share the last row that one has kept so far, and by the remaining keys the other throws away what seems to come after that.

**Fix.** Above a union it is made to forget what it knows of the columns, as above an outer join.

**Test.** Three queries in `relational/everyday.sql`. A fourth there could not be planned before, and was among the refused.

**Cost.** A sort above a `UNION ALL` is never moved into its sides, so all their rows travel to the session.
