# A task read a later job's files in place of its own job's output

**How it showed.** A job's `t` wrote a URL folder, and `u` read it after `t`. A later job wrote that folder after the export, and before `u` began.
`u` saw the files of both jobs and stale ones from before, and its job was done. Before the export, `u` committed a result of the later job's files alone. Single files were read likewise.

**Cause.** A job's commit deletes the copies and receipts that are in its way. The reader then took the URL for one that its job had never written.

| option | verdict |
| --- | --- |
| Ask whether the reader's job has that output | Exact, but a worker may not list a job's tasks |
| Have a copy record the jobs whose receipts it has replaced | It changes what is stored, and a file of a replaced folder has no node left to bear it |
| Refuse a later job's output to every task | `job retry` could never read an input that was made after the job had failed for lack of it |
| **Refuse it to each task that has a lineage** | Chosen. A task that is after the writer always has one |

**Fix.** See `kinds/later_outputs.rs`. Once an input is pinned, the worker looks for a later job's copy at its URL, below it and above it. A later job that only reuses the output is not its writer, and does no harm.

**Test.** `test_a_reader_fails_if_a_later_job_has_replaced_its_jobs_output` in `test_folders.py`: files and folders, before and after the export, on MinIO and a local disk.

**Cost.** For a task with a lineage, one more lookup for each URL input, and a second listing of a folder's copy. Unless its job made the input, also a lookup for each folder above that has a copy, and one more. None of this was timed.

**Limits.** The task also fails if its job never wrote the URL, or if the later job made the same bytes. What somebody else puts at a URL after the export is read as it is, as `job retry` needs.
A task that is after no program or function reads what is there, even if it was submitted once the writer's future was done.

**Since then.** [Claims on URLs](../claims-on-urls.md) have replaced this fix. Jobs that write different names into one folder now both succeed, and a reader fails only if its own job's output was replaced.
