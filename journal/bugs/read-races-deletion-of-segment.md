# A store could write to a segment that had been deleted

**How it showed.** By reading, and then in the tests below. A read that raced the deletion of a dropped replica's blob log kept the handle of a deleted file, and a later replica's writes went there. And a segment that somebody else deleted stayed open, so the scrub found it sound until the next start.

**Cause.** A segment was opened outside the lock under which its handle was then kept. And a handle was never opened again.

**Fix.** Opening and deleting a segment exclude each other. Each pass of the scrub begins by closing the segments.

**Test.** `a_read_that_races_a_deletion_keeps_no_handle_that_would_swallow_a_later_write` in the store's tests of blob logs, and `lost_bytes::the_scrub_notices_a_segment_that_is_deleted_under_a_running_store`.

**Cost.** None.
