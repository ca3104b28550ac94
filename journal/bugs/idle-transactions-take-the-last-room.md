# Idle transactions take a nearly full store's last room

**Still open**, as the known issue `idle-transactions-take-the-last-room`.

**How it showed.** The script of [`idle-transactions-fill-stores`](idle-transactions-fill-stores.md) failed in [the check of `252a270`](../checks.md#the-check-of-252a270): a store refused a file for want of memory. It did not in eight more runs.
The issue's own script, which saves twenty files, showed it in one try of three, and its control in none of three. The job alone took the largest store to 386 to 478 MiB of its 480, and with idle transactions to 460 to 480.

**Cause.** From reading: a snapshot is given up only once the store has grown by a quarter of the room that it had. So the younger ones keep their pages while the store refuses work.

**Why it is not mended.** No fix was built. A store could give up snapshots before it refuses work, but must then still answer the queries that find what to delete.
