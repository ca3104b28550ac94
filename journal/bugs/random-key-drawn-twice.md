# A key with `random()` was drawn twice

**How it showed.** By hand: `select floor(random() * 20), count(*) … group by 1` gave twenty groups that all showed 0. `DISTINCT ON` such a key showed repeats, and `sum(random()) = sum(random())` was true.

**Cause.** The key is computed once to group by, and once more to be shown. And DataFusion computes aggregates that are written alike only once.

**Fix.** These forms are refused with `0A000`. Drawn in a subquery in `FROM`, the value is right.

**Test.** Three queries in `clauses_that_would_have_another_meaning_are_refused`, and two in `needed.sql`.

**Cost.** `GROUP BY` an integer made from `random()` is refused too, though it was right.
