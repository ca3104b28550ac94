# `grouping` of an expression failed without advice

**How it showed.** `select grouping(slots + 1) from tasks group by rollup (slots + 1)` said that its argument was not among the keys, in the engine's own notation. So did a key that is a `numeric`, a float or an interval.

**Cause.** When a key is given its types it keeps its old name as an alias, and DataFusion then does not take the argument for the same.

**Fix.** It is refused with `0A000`, and the error says to make the key a column of a subquery. It had never worked, and the manual, which had not listed `grouping`, now says so.

**Test.** Two queries in `clauses_that_would_have_another_meaning_are_refused`, which fails without it.

**Cost.** None.
