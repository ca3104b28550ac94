# SQL: the shapes of queries

The choice for subqueries has been overturned: [all forms are answered now](bugs/correlated-subquery-wrong-rows.md), most by option 2.
And most of the optimizer [is now left out](sql-optimizer.md), rather than made to forget.

**Problem.** With [expressions of our own](sql-expressions.md), queries written by hand still found silent wrong answers, at an undiminished rate, in how a query is put
together. The first grammar varies expressions inside a few fixed shapes, so it could not find them. A second one, `shapes.txt`, nests joins, set operations, groupings,
windows, subqueries, limits and `WITH` over small tables with nulls, repeated rows and no rows. Of its first 5,000 queries, 16 had a wrong answer.

**Options** for subqueries that depend on the row, weighed by reasoning.

1. *Refuse each wrong form as it is found*, as we had for four. The generator found a fifth at once: `HAVING count(*) = 0` came out reversed.
2. *Run the subquery for each row.* Always right, but it is an operator of our own, and a scan of the cluster for each row.
3. *List the forms that agree*, and refuse the rest.

**Choice.** 3, with two forms. The other wrong answers came from the optimizer, in queries too ordinary to refuse:

| what DataFusion did | what we do |
| --- | --- |
| took a column for constant after an outer join or `CUBE` had added nulls, and so left out sorts and split groups | an operator above those hides all that is known of their rows |
| took a grouping's key for unique after the like, and added keys to `GROUP BY` or dropped them from `ORDER BY` | hide the key while names are resolved, erase it before each rule that reads it, and refuse a plain key beside `ROLLUP` |
| dropped the sort under an `OFFSET` without `LIMIT` | give it a limit beyond any table |
| moved a condition that names no column below a total, which has a row even so | a limit above each total, which no filter passes |
| took `IS NOT DISTINCT FROM` for `=` among three joined tables | hide it in a call, so such a join compares each row with each |

The cost of these in time was not measured.

**Compared** with PostgreSQL 15. The grammar grew between the rows, and writes refused forms on purpose. "Only here" is a `FULL JOIN` without an equality, which PostgreSQL refuses, so those answers are unchecked.

| | queries | same answer | both fail | only we refuse | only here | differ |
| --- | --- | --- | --- | --- | --- | --- |
| before | 5,000 | 3,765 | 10 | 1,185 | 24 | 16 |
| with two forms, and the first, third and fifth mend | 11,200 | 9,717 | 34 | 1,391 | 56 | 2 |
| with all, seeds 101 to 116 and 201 to 210 | 49,000 | 42,679 | 137 | 5,692 | 492 | 0 |

**What failed.** We had blamed correlated subqueries, but only 4 of the 16 were theirs. Reading the rules behind the last two differences showed more ways to reach
them than the grammar had, so it gained a grouped table and conditions without columns. A fault that needs a shape which it lacks is still there to be found.
Some refusals are DataFusion's own and give no advice, such as "Ambiguous reference" for a second `USING` of one column.

**Shapes that the grammar lacks.** `rare_shapes.sql` lists 114 more, written by a model from PostgreSQL's syntax: `INTERSECT ALL`, `FETCH`, frames with distances and exclusions, ordered-set aggregates,
nested grouping sets, chains of `FULL JOIN … USING`, lateral functions, rows of values, and more recursion. On five pairs of tables, 345 queries had PostgreSQL's answer, 7 failed in both, 218 were refused, and none differed (DataFusion 56).
