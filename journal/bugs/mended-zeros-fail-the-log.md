# Mending an entry's bytes could make its log count as damaged

**How it showed.** By reading, and then in the test below. A follower that catches up is sent zeros for bytes that its leader has released. If it fetched those from a third store before it learnt of their deletion, and then restarted, it set its log aside.

**Cause.** The log's record has the checksum of the blobs as they were sent, zeros and all.

**Fix.** Such an entry is committed, and [a committed entry's blobs are left to the refill](fresh-damage-stops-its-partition.md).

**Test.** `an_entry_that_came_with_zeros_for_released_bytes_may_be_mended_without_harming_the_log`, in the store's tests of recovery.

**Cost.** None.
