# Replicas came to differ after the root's partition had been slow

**How it showed.** Seed 3018116 of the simulator: one replica's row of a loan differed from the other two's, and the audit had its tables replaced.

**Cause.** A path that had been found by a [second-hand copy](first-partition-down-hides-all-files.md) stayed in the path cache when the true loan came. A replica with that cache did not note its uses of the loan, and one that had just started did.
They would then have returned the loan at different times, and so have sent different messages.

**Fix.** A loan that comes beside a second-hand copy ends what the cache knows of that name.

**Test.** `a_loan_that_follows_a_second_hand_copy_is_used_alike_by_all_replicas` among the kernel's scenarios.

**Cost.** One lookup for each loan that is written, in a table that is nearly always empty. Format 8 has no second-hand copies.
