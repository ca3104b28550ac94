# A function listed a later job's folder

**Found by** a model that tested `e2210dd9`.

**How it showed.** It got the later job's names, and was done.

**Cause.** Only files that a function opens were checked.

**Fix.** The worker checks whatever a function looks up or lists, and the listed folder itself. The commit expects those nodes and names already.

**Test.** `test_a_function_lists_no_folder_that_a_later_job_has_replaced` in `test_futures.py`. It fails on a build of `e2210dd9`.
