# SQL: expressions of our own, on DataFusion's operators

**Problem.** Five of fifteen expressions, chosen by hand, silently differed from PostgreSQL's, and `bigint` wrapped. So we generated queries from a grammar and
sent them to both. Of 2,000, 271 differed: 169 in a value or its text, 35 by answering where PostgreSQL fails, and 67 only in their type.

**Options**, weighed by reasoning.

1. *Mend each difference as it is found*, as a rewrite rule had done for two. Whatever has not been found stays wrong.
2. *List those of DataFusion's functions that agree.* Hardly any does at its edges, and literals, casts and `+` are among those that do not.
3. *Our own functions and typing, and nothing else.* About 4,000 lines. What we have not written is an error.

**Choice.** 3. Before DataFusion sees a statement, each operator, cast and literal becomes a call. After it has resolved names, one pass picks overloads
by PostgreSQL's rules. The functions work a row at a time, on one enum, which keeps each to a line or two.

A `numeric` has a scale for each value, and Arrow's decimals have one for a column. Without it a quotient has other digits than PostgreSQL's.
So a value is a `Decimal256` whose last two digits hold its scale. Then `1.0` and `1.00` differ to Arrow, as `0` and `-0` do, or `1 day` and `24 hours`.
All three are mended in one way: whatever is compared, sorted, grouped or joined goes through a function that gives all equals one form.

**Cost.** Processor time of the threads for queries, in milliseconds, in development builds on a loaded machine, with 500,000 tasks and 500 workers. Each is the mean of 20.
Release builds were not measured.

| query | stores, before | after | runner, before | after |
| --- | --- | --- | --- | --- |
| capacity against leases | 15.4 | 15.5 | 25.8 | 25.2 |
| one task, by job and id | 3.8 | 3.7 | 7.3 | 7.7 |
| count by state | 170 | 177 | 13.9 | 12.9 |
| `avg(run_ms)` by worker | 184 | 196 | 16.2 | 19.2 |
| a `sum`, a `min` and a `max` | 74 | 136 | 14.0 | 13.9 |
| the five greatest `run_ms` | 69 | 165 | 28.0 | 30.8 |
| a filter with two operations and two comparisons | 66 | 191 | 14.5 | 15.8 |
| `id like '%77%'` | 57 | 208 | 12.5 | 14.4 |

So a scan that computes costs two to four times what it did. A function could be given a loop over whole arrays where that matters.

**Compared** with PostgreSQL 15. The grammar leans on edges and on forms that we refuse, so the share refused is no measure of everyday use.

| seeds | queries | same answer | both fail | only we refuse | PostgreSQL fails in a part that we skip | differ |
| --- | --- | --- | --- | --- | --- | --- |
| 1, with DataFusion's functions | 2,000 | 291 | 371 | 1,061 | 6 | 271 |
| 1, as in the tests | 2,000 | 1,380 | 412 | 208 | 0 | 0 |
| 101 to 105 | 60,000 | 41,954 | 11,241 | 6,777 | 25 | 3 |
| 201 to 205 | 60,000 | 42,124 | 11,179 | 6,665 | 30 | 2 |
| 301 to 305 | 35,000 | 24,470 | 6,635 | 3,873 | 21 | 1 |

Of the last six, two were wrong and are now refused: `right(x, -2147483648)`, on which PostgreSQL overflows, and `FMof` in `to_char`. Two were our `round` of a float,
and one an error in a skipped part, which the test now knows. One was a percentile that chose `2000.00` where PostgreSQL chose `2000`; the test still calls that a difference.

**What failed.** We had taken DataFusion's logic for sound, and the generated queries found that it is not. Its optimizer merges two `IN` lists, or two chains of `OR`, without regard to nulls,
so those are now hidden from it inside a call. `1 NOT IN (SELECT …)` ignored a null among the rows, so all but the plainest `NOT IN` becomes `<> ALL`, which is slow.
Queries written by hand found two wrong meanings of a name in `ORDER BY`. Joins, grouping, windows and the optimizer are still DataFusion's, and only [the comparison](sql-shapes.md) vouches for them.

A correlated aggregate that is matched on a float, a numeric or an interval is now refused, with a message of DataFusion's that does not say why.
