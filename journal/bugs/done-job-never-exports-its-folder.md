# Two jobs exported into one folder, and one's files existed nowhere

**Found by** a model that tested `e2210dd9`.

**How it showed.** Both were done, but about 230 of the first job's 300 files were neither in the bucket nor in the cluster.

**Cause.** The later commit deleted the whole folder of copies, and the earlier export published what it then found.

**Fix.** [Claims on URLs](../claims-on-urls.md). A commit replaces only the names that it writes, and an export publishes its own job's copies or fails.

**Test.** `test_jobs_that_write_different_names_into_one_folder_both_succeed` in `test_folders.py`, and `test_overlaps.py`. It fails on a build of `e2210dd9`.
