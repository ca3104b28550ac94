# `USING` lost its key in a right or full join

**How it showed.** `join-using-loses-key`: `job` was null for the unmatched rows. Those joins had since been refused, as had `SELECT *` from a left one. And `*` had the key in another place than PostgreSQL.

**Cause.** DataFusion takes the key from either side, and leaves it where it is.

**Fix.** `USING` and `NATURAL` are [written out](../../crates/db/sql/src/dialect/syntax/using.rs) with `ON` before DataFusion sees them.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** `SELECT *` now has the key first. A subquery beside `USING` needs an alias, as in PostgreSQL 15.
