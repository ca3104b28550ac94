# One slow link holds up the night

**Found by** a model that tested `e2210dd9`.

**How it showed.** One of eight machines has a hundredth of the link. A night with its true bytes takes 35 to 60 s instead of 5 to 7 s. Nearly all leases that are left are that machine's, the other seven idle, and `status` exits with 0. 3 of 3.

**Cause,** as read at that commit. `db/driver/src/put.rs:95` and `hedge.rs:202` wait for as long as bytes move, and the scheduler neither repeats a straggler elsewhere nor gives a slow worker less. Run a second attempt once slots idle, or have a worker give tasks back when it is far slower than its peers.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/gray/one-slow-link-holds-up-the-night.py) shows it.
