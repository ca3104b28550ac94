# Idle transactions filled the stores

**How it showed.** `idle-transactions-fill-stores`: 40 idle transactions during a job took the stores beyond `--memory-limit`, and writes were refused.

**Cause.** A snapshot that is held keeps every page that changes, and counted against nothing.

**Fix.** The [holder](../../crates/db/sql/src/holder.rs) blames a snapshot for the store's growth since it was taken. Near the limit it gives up those that have cost a quarter of the room, the oldest first.

**Test.** `sql::crowding::a_store_that_is_filling_gives_up_the_snapshot_of_an_idle_transaction`.

**Cost.** On a store that is over three quarters full and growing fast, a long query or transaction can end with `40001`, even if the growth is not its own.
