# A second cluster made an older one unreadable

**Found by** a model that tested `e2210dd9`.

**How it showed.** Once a Python program had touched a new cluster, every read of a large file from one that ran release 13 was `Unavailable`.

**Cause.** The agreed format is one for the process. Calls went by their own cluster's map, but the frame of a `Get` went to the old holders in the newer format.

**Fix.** A request's frame is in no format newer than its connection's.

**Test.** `writer::tests::a_request_is_in_no_format_that_the_other_end_lacks`, in `net`.
