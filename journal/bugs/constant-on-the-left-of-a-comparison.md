# A condition was dropped or made false if its constant stood on the left

**How it showed.** One of 12,000 generated queries had no rows. Its plain form is `select id from tasks where slots = 1 and 1 = slots`. And `slots between 1 and 2 and 1 < slots` gave the tasks with one slot too.

**Cause.** As DataFusion moves conditions down, it keeps only the strictest comparison of a column with a constant. It takes `1 = x` for the opposite of `x = 1`, `1 < x` for no stricter than `x >= 1`, and a null for the least of all values.
It would have turned them round before, but not a constant that had yet to be cast, or that comes from a subquery's column.

**Fix.** At each step of that rule, constants are first put on the right, and a comparison with a null becomes null.

**Test.** Six queries in `relational/everyday.sql`.

**Cost.** None.
