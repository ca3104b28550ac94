# After an unsafe recovery, a snapshot could have a save without its cause

**How it showed.** By reading only. It takes a query that has seen [an unsure save](snapshot-out-of-order-without-partition-0.md), a recovery that undoes that save, and a new one just as the next query opens its epoch.

**Cause.** A query uses a snapshot if that has as many unsure saves as it knew of before. A recovery can set the count back, so a new save passed for a known one.

**Fix.** A count is known only together with the partition's number of unsafe recoveries.

**Test.** `an_unsure_save_does_not_pass_for_one_that_an_unsafe_recovery_has_undone` in `crates/db/sql`.

**Cost.** After a recovery, each runner's first query starts once more, if that partition has had unsure saves. The answer to a hold has one more number.
