# After a chmod on a disk, --reuse merged a dropped sample

**Found by** a model that tested the [claims on URLs](../claims-on-urls.md), before any release.

**How it showed.** The job was done, with the dropped task's file in its merge.

**Cause.** `chmod` changes a file's version, so the file no longer matched its receipt, and passed for a user's.

**Fix.** A file that has the time which its export gave it still counts as that job's output.

**Test.** `test_a_dropped_tasks_file_is_no_input_after_a_chmod` in `crates/outside/tests/test_claims.py`. The finder's script showed the bug before the fix.
