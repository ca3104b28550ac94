# Idle transactions took a nearly full store's last room

**How it showed.** The script of [`idle-transactions-fill-stores`](idle-transactions-fill-stores.md) failed in [the check of `252a270`](../checks.md#the-check-of-252a270): a store refused a file for want of memory.
A script of its own began 40 idle transactions during a job that alone takes the stores to about their limit, and then saved twenty files. In three runs, one to three of those were refused.

**Cause.** A snapshot was given up only once the store had grown, by a quarter of its room and by the snapshot's part of `--sql-memory`. So the younger ones kept their pages while the store refused work.
Packing and deleting freed nothing meanwhile, and neither shows as growth.

**Fix.** A session that is idle in a transaction asks the stores that hold its snapshot, every half second, whether they are in the last sixteenth of their limit. If one is, it lets go, and ends its cursors.
What a store keeps free for a checkpoint now counts as used, as it does for refusing work.

A store cannot decide this alone. A running query may leave it idle for seconds, and a full store must still answer the queries that find what to delete. Those keep the older rule.

**Test.** `sql::crowding::idle_transactions_and_their_cursors_make_way_for_new_work`. The script had no file refused in three runs. The stores still refused work for a moment once or twice in each, against four to eight times before, and up to twice with no idle transaction.

**Cost.** While a store is that full, a transaction or cursor that pauses for half a second ends with `40001`, even if nothing has changed. Sessions have one more kind of request. A store of an earlier release hangs up on it, and is not taken for full.
