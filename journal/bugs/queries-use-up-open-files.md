# Queries used up a store's open files

**How it showed.** `queries-use-up-open-files`: with 1,024 files, 20 cursors of an observer killed two stores.

**Cause.** Runners connect as stores, which have no bound, with a line for each scan and each snapshot.

**Fix.** Each line says whose query it is for, and the [gate](../../crates/db/net/src/gate.rs) counts it, like a session's own sockets, against a share of the files. A part of that is kept for admins.
Once a third is in use, lines are closed and not parked.

**Test.** `sql::crowding::open_cursors_take_only_a_share_of_a_stores_files`.

**Cost.** With 1,024 files, a store serves 192 scans and snapshots at once to others than admins, and then fails with `53000`. The share is by role, so one observer can keep another's queries out.
A line has one more request and one more reply, so stores of the older kind cannot answer queries together with these.
