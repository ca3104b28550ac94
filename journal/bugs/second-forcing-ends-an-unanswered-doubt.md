# A second unsafe recovery freed bytes that the first had put in doubt

**How it showed.** By reading, and then in a scenario. Partition 1 lost a rename, so one file had two names. Partition 3 noticed, and lost that finding in its own unsafe recovery.
After a later recovery of partition 1, deleting both names destroyed another file of the same blob.

**Cause.** A recovered partition [asks the others](forcing-keeps-disk-for-good.md) whether they have acted on its lost time, and frees wait until all have answered. Its next recovery asks only about the time that this one has lost, and those answers ended both doubts.

**Fix.** A partition that is recovered while its earlier doubt is open has old blobs kept for good.

**Test.** `a_second_unsafe_recovery_ends_no_doubt_whose_answer_was_lost` among the kernel's scenarios.

**Cost.** In that case old files give no disk back, even if nothing was lost.

**On the way.** The kernel's scenarios numbered a delivery's batches straight across the gap that a recovery leaves, which no leader does. So in [an older test](second-forcing-leaves-an-unknown-loan.md) a move was still parked
when it was looked for, and won that race by chance. Their deliveries now keep the gap. That test is unchanged, and still fails without its own fix.
