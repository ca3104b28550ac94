# A cursor saw changes that came after it was declared

**How it showed.** `cursor-sees-later-changes.py`: a cursor lacked a file that was there when it was declared, and showed a later one.

**Cause.** The first `FETCH` took the transaction's snapshot. A first query that read no table did not wait for it either.

**Fix.** `DECLARE` and a transaction's first query take the snapshot, and wait until the epoch is open and the partitions have frozen their tables.

**Test.** `sql::instants::a_cursor_has_the_snapshot_of_its_declaration`.

**Cost.** A transaction's first statement waits for the slowest partition, and for a second if one is down.
