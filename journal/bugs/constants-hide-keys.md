# Some conditions on constants no longer spared a scan

**How it showed.** `partition_id between 2 and 2` and `(job = 'a') = true` read all partitions, and so failed if any was down. A branch of a `UNION ALL` that a constant column rules out was read too. `252a270` skipped them.

**Cause.** The rules that saw through these are [left out](../sql-optimizer.md).

**Fix.** Both comparisons are written as plain equalities, the first for integers and texts. A condition that is a false or null constant once it has been moved down replaces what is below it by no rows.

**Test.** Two plans in `lookups_agree_with_scans_and_work_is_done_where_the_rows_are`, which without it have no key and a needless scan. Four queries in `relational/everyday.sql` check the answers.

**Cost.** None.
