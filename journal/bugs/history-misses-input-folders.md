# `history` missed input folders

**Found by** a model that tested `e2210dd9`.

**How it showed.** A program read a folder of 5 MB, and `read_bytes` said 0. So it was for outside inputs, and for the files that a function opens.

**Cause.** The partition knows only the files among a task's reads.

**Fix.** From format 15 the worker reports the size of all inputs with the outcome. `jobs.large_read_bytes` measures the placing of tasks, which knows only the reads, and its description now says so.

**Test.** `investigating::the_history_agrees_with_the_tasks_on_failures_reruns_and_all_kinds_of_input`. It fails on a build from before the fix.

**Limit.** An attempt that is lost or given back counts only its reads.
