# A number was taken for a position, and a position for a number

**How it showed.** By hand: `string_agg(c, ',' order by 1, a desc)` was ordered by the table's first column, and `group by grouping sets ((a), (1))` had a total in the place of a second grouping by `a`.

**Cause.** In an aggregate's order a number is a constant to PostgreSQL, and a position to DataFusion. Inside `ROLLUP`, `CUBE` and `GROUPING SETS` it is the other way round.

**Fix.** The first becomes a typed constant. The second is refused with `0A000`.

**Test.** Two queries in `relational/everyday.sql`, and two in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** None: such a position was wrong or an error before.
