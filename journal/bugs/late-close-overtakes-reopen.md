# A restore's late `Close` could shut a partition that it had reopened

**How it showed.** By reading. A restore closes all partitions at once. If one has got a row meanwhile, the command gives up its other calls, and reopens all.
A `Close` that was still on its way then left a partition refusing every client. A late `Reopen` could likewise open a partition under the next restore, which then dropped what clients had saved there.
Neither was seen on a running cluster. The test makes the calls in those orders.

**Cause.** The two calls set a flag, and whichever came last won.

**Fix.** Partition 0 numbers each attempt, and both calls [carry the number](../../crates/db/engine/src/builtin/restore.rs). A partition heeds no attempt after a later one, and no `Close` after the same attempt's `Reopen`.
The command closes all partitions once more before it commits, so it learns of any that another attempt has opened.

**Test.** `a_late_step_of_a_restore_neither_closes_nor_opens_a_partition`, among the kernel's scenarios.
