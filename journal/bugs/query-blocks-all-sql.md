# One observer's query ended SQL on all stores

**How it showed.** `query-blocks-all-sql`: 40 regular expressions held all threads for queries, long after their time limit.

**Cause.** A store can stop its work only between two batches, and took any constant pattern.

**Fix.** Regular expressions had left the stores already. `LIKE` also backtracks, so its pattern now [counts against a fragment's budget](../../crates/db/sql/src/plan/tame.rs), and one that is no constant stays in the session, which can be killed.

**Test.** `sql::limits::work_without_a_known_cost_stays_out_of_the_stores`.

**Cost.** For a pattern with over about 200 bytes after its first `%` the rows travel.
