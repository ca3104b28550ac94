# Drivers' queries on the catalog

**Problem.** SQLAlchemy could not reflect a table, and JDBC, ADBC and pgcli listed nothing. A real PostgreSQL's log showed about fifty distinct queries from those clients.
They use arrays, `unnest`, JSON and `regclass`, none of which the dialect has.

**Options.**

| | verdict |
| --- | --- |
| `datafusion-pg-catalog` | Not tried. It is written for DataFusion's own functions and arrays, which our dialect keeps every query away from. |
| Arrays and JSON in the dialect | Not built. Each type needs casts, comparisons and a generator against PostgreSQL, only to run on tables that are empty. |
| An equivalent for each query's text | Kept for five short statements. SQLAlchemy builds its queries anew for each release and argument, so this cannot be the rule. |
| **Remove what is about absent objects** | Chosen. Nearly every array and JSON value in the log concerned indexes, constraints, defaults or sequences, and we have none. |

**The rule.** In a query that reads only the catalog, a join with an empty catalog has no rows, and a left join with one gives nulls. An aggregate without groups is left alone, and so fails.

**Cost.** The columns of such an empty answer are all text. The empty catalogs' columns are listed, so that a misspelt one is an error. A name without its table is checked only where all of the query's tables are empty catalogs; elsewhere the answer is the one that the right name would get. `array_agg` and arrays as values are still refused.
