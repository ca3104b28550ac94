# Some right queries failed with a message that gave no advice

**How it showed.** About one generated query in 300 failed with an internal message of DataFusion's.

**Cause.** There were several. One hid [a wrong answer](empty-subquery-is-not-null.md). The rule that answers counts from statistics took an aggregate with a `FILTER` for another one below it, which only a check of their names caught.
A check of schemas failed on `> ALL` inside an aggregate. A subquery could not be ordered by the position of an unnamed expression of aggregates. And a sort is pushed into a `UNION ALL` wrongly if that repeats a column, which DataFusion then notices.

**Fix.** That rule and that check are off, and such a column gets a name. Whatever plan DataFusion itself refuses is `0A000`, with advice that works for the `UNION ALL`.
So are a subquery in an aggregate's order, and an outer query's aggregate in a subquery's `WHERE`. The last cause was [another wrong answer](named-window-is-anothers.md).

**Test.** Three queries in `relational/everyday.sql`, and three in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** No scan of a partition has statistics, so no speed. Some subqueries in an aggregate's order were answered before.
