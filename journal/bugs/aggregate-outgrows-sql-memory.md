# An aggregate outgrew `--sql-memory`

**How it showed.** `aggregate-outgrows-sql-memory`: 24 sketches for each of 8,500 groups took 1.8 GB inside a store.

**Cause.** A batch's state is counted only once it has been made.

**Fix.** There is no `approx_distinct` any more. But `count(DISTINCT …)` was still sent, with a set for each group. Now [only aggregates with a small, fixed state](../../crates/db/sql/src/plan/tame.rs) are.

**Test.** `sql::limits::work_without_a_known_cost_stays_out_of_the_stores`.

**Cost.** For several `count(DISTINCT …)` in one query the rows travel.
