# A large limit dropped rows

**How it showed.** `large-limit-drops-rows`: `limit 4294967296` gave no row.

**Cause.** DataFusion encodes the limit of a filter or a limit in 32 bits, when that is sent to a store.

**Fix.** [Such an operator stays](../../crates/db/sql/src/plan/tame.rs) in the session.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** With such a limit, or an `OFFSET` alone, the rows are filtered after they have travelled.
