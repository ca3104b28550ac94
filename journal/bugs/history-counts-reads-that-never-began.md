# `history` counted the reads of tasks that were returned

**Found by** a model that tested `e2210dd9`.

**How it showed.** 24 functions read 1 MB each, and `read_bytes` said about 50 MB.

**Cause.** It counted at each lease, also one that the worker returned unstarted. `reruns` had the same fault.

**Fix.** From format 15 the bytes count when a lease ends in any other way. A rerun that was returned is not counted again.

**Test.** `investigating::the_history_agrees_with_the_tasks_on_failures_reruns_and_all_kinds_of_input`. On a build from before the fix it fails at an earlier step. Its later steps are those of the script that showed this bug.

**Cost.** A long task's bytes now fall into the minute of its end.
