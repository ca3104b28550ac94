# One lineage query killed two stores

**Found by** a model that tested `e2210dd9`.

**How it showed.** 400 tasks had each read 10,000 files. `fs lineage` of their merge took over 2 GiB on the leader, which died. The query began again by itself, and killed the next.

**Cause.** A walk unpacked records with no allowance, or counted a whole list as 24 bytes. And a lost snapshot always restarted the query.

**Fix.** Each access is charged as it is kept. So are the answers for `history`, `node_history` and `critical_path`, and `stragglers` keeps only its worst as it goes.
A statement is not repeated if a store hangs up after it has said that it works on it, which it does after a quarter of a second. Nor does the command line repeat one whose own store hangs up after a second. The error is `57P02`.

**Test.** `investigating::a_walk_keeps_to_the_memory_of_queries_and_no_query_is_repeated_after_its_store_has_died`. It fails on a build from before the fix.

**Cost.** A long query fails if its store is killed for any reason, where it used to begin again.

**Limit.** A query that kills a store sooner, or leaves it silent, is still repeated. Without that, every failover would fail the short queries of `squeue` and the dashboard.
