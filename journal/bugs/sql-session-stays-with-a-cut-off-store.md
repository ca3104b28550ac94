# An open SQL session stayed with a store that was cut off

**How it showed.** `sql-session-stays-with-a-cut-off-store`: a session's store was cut off from the others. Its queries failed with `57P03`, though every partition had a majority.

**Cause.** A client chose its store only [when it logged in](sql-stays-with-a-cut-off-store.md).

**Fix.** When a query fails so, `tablestack sql` and Python ask whether its store has a leader in sight. If it has none and another has, they go there and run the query again.
They do not if that would change its meaning: inside a transaction, after a `SET`, with a `CALL`, or when rows have been printed.

**Test.** `an_open_session_leaves_a_store_that_is_cut_off_unless_it_would_lose_something` in `tunnels.rs`.

**Cost.** The query that meets the cut takes five seconds longer.

**Open.** psql and other drivers stay, and the script still shows that. No fix is possible in the store. It reaches no majority, so it cannot have a fresh snapshot;
PostgreSQL's protocol has no message that sends a session elsewhere; and it cannot turn logins away either, since it does not know whether it is cut off or the sole survivor,
which must answer for the tables about stores. Such a client gets an error, never old rows.
