# Sharer that cannot fetch stalls a crowd

**Found by** a model that tested `e2210dd9`.

**How it showed.** Five machines read one file at once. A holder that has none of the file is reached by readers and stores, but cannot reach the other holders. The readers wait for it at each of its blocks: 27 s for 120 MiB, against 0.6 s. One reader alone is not slowed, and `status` exits with 0. One partial cut. 3 of 3.

**Cause,** as read at that commit. `db/holder/src/requests.rs:34` tells progress while its own fetch stands still, and then answers `Mending`. `db/driver/src/hedge.rs:161` does not doubt a holder for that, so it gets its next turn too. Doubt a sharer that has failed.

**Fix.** A sharer is doubted after any miss, and as soon as it lags behind the other sharers.

**Test.** `a_crowd_does_not_wait_for_a_sharer_that_cannot_fetch` in `crates/testing/sim/src/stories/crowds.rs`.

**Cost.** None.
