# Deletion hid a replacement

**Found by** a model that tested `e2210dd9`.

**How it showed.** Job 2 replaced job 1's output by `--reuse` with a temporary one, which the cluster removed. Job 3 wrote the path anew. Job 1's reader got job 3's bytes, and was `done`. A job 2 that only reused the output had the same effect.

**Cause.** The record of who was displaced lives in the file's row, and went with the temporary output.

**Fix.** From format 15, the ticket of a temporary output that was an earlier job's passes every work partition before the deletion, and leaves a row in `takeovers`. A commit of that earlier job then fails if its task has seen a later job's output, [or a listing](merge-lacks-a-file-taken-for-temporary.md).

| option | verdict |
| --- | --- |
| A tombstone for each path | It leaks a row for each temporary that a rerun replaces |
| A mark on the parent | It keeps the parent out of the path cache for ever |
| Fail every reader of a later job's file | It breaks the documented delete-and-rewrite, and `job retry` |
| Keep the output while the earlier job may read it | A failed job may always be retried, so a rerun's temporaries would never go |
| **Fail such readers only in a job that has lost an output in this way** | Chosen. One row serves a pair of jobs, and goes when a later row finds its losers removed |

**Test.** `programs::temporary::a_reader_fails_on_what_has_followed_a_later_jobs_temporary_output`, with a file and a folder as inputs.

**Cost.** The row names no path, so such a job also fails on later jobs' outputs that it was meant to read. A job that takes over temporary outputs cannot end while any work partition is down. Each commit makes one more lookup in a table that is mostly empty.
