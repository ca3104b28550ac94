# SQL stayed with a store that was cut off

**How it showed.** `sql-stays-with-a-cut-off-store`: one store was cut off from the others. Most queries failed, though every partition had a majority
that the client reached.

**Cause.** The client logged in at whichever store answered first.

**Fix.** It takes the first that has a leader in sight, and another only if there is no such store. `sql --url` lists those first too.
A session that is already open has [a page of its own](sql-session-stays-with-a-cut-off-store.md).

**Test.** `a_query_does_not_go_to_a_store_that_is_cut_off_from_the_others` in `tunnels.rs`.

**Cost.** If no store has a leader in sight, a login waits for all of them, for up to 2 s.
