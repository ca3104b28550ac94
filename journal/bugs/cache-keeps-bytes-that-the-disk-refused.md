# The cache kept bytes that its disk had refused

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A scratch disk, an XFS on a thin volume, failed its writes while a reference went into the cache. Once Linux had dropped the pages, every later program on that machine read zeros, and was done. An output that was lost so was saved as zeros too.

**Cause.** Linux tells of a failed write-back only whoever syncs, and nothing on the scratch disk was ever synced.

**Fix.** Two parts, of which [the decision](../lost-scratch-writes.md) has the reasons.

- An entry of the cache is sealed only after it has been synced, through the descriptors that wrote it. Its own program runs meanwhile, and its result waits.
- A keeper asks after each program, and after each block of an output, whether the disk has lost any write. The attempt then fails, and another worker may try it.

**Test.** `programs::scratch::an_input_that_the_disk_has_lost_is_given_to_no_later_program` and `an_output_that_the_disk_has_lost_is_not_saved`, on a real XFS. Both fail with the binary from before the fix.

**Cost.** Every input that enters the cache is now written to the disk at once.
