# After an unsafe recovery, a snapshot could miss what was in transit

**How it showed.** It was a suspicion from reading, beside `saved-tasks-missing-from-sql.py`.

**Cause.** The views numbered an outbox's batches in a row, though a recovered partition skips numbers. Its new batches then passed for delivered.

**Fix.** They use each batch's own number.

**Test.** `transit.rs` in `crates/db/sql`.

**Cost.** None.
