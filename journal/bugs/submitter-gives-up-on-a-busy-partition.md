# A submitter gave up on a partition that was saving its chunks

**How it showed.** `test_full_stores_start_again_in_the_memory_that_they_had` ended with "the store's queue is full", where it expected a refusal for memory.
We did not see that again in 150 s of its workload, so the cause below comes from reading, and from a story that gives the same words.

**Cause.** Each chunk has a timeout of its own. One that is refused as busy backs off, and newer chunks take its place. At the end of the file, its timeout ended the submission, though the partition made progress all along.

**Fix.** A chunk is repeated for as long as its partition has saved another within the timeout.

**Test.** `a_submitter_does_not_give_up_on_a_busy_partition_that_keeps_saving_its_chunks`.

**The attack was wrong too.** Since stores evict rows, those of 400 MiB took 10M tasks without one refusal. See [the review of changed tests](../changed-tests.md).
