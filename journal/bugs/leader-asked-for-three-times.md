# A test asked who leads, once for each store

**How it showed.** `damage::a_failed_fetch_has_its_extent_mended` failed in a full run of the tests: no store was the leader.

**Cause.** The test compared each store's name with a fresh answer of `status`. The stores' logs show the leadership going from store 2, which was starved, to store 1 just then.

**Fix.** The test takes the map's first replica, to which the leadership always returns. It demands the same of it as before. A test in `room.rs` had the same pattern, and now asks once.

**Test.** The same. Somebody who did not write the change has read both, and found them as strict.

**Cost.** None.
