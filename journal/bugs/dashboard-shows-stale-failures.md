# The dashboard showed the failures from before a retry, and miscounted the rest

**How it showed.** A running job had one failed task. While the page was hidden the job ended and was retried, and another task failed. The page went on showing the old task, which was done by then.
And the panel's count stood still when a job beyond its three was removed or failed again. Once 50 jobs had come after a failed one, it said "No task has failed".

**Cause.** Failures are read again only if their job has changed, and nothing that was compared told of a retry. The count was drawn only with the list, and summed the rows of the panel of jobs, which has the latest 50.

**Fix.** The panel has a query of its own, in the page's one snapshot. It counts over all jobs, and has the retries that each job's parts have heard of. A list that could not be read is always asked for again.

**Test.** `the_failures_from_before_a_retry_do_not_pass_for_those_after_it` and `the_failures_of_all_jobs_are_counted_however_many_have_come_since` in `web/dashboard.rs`, with a real browser.

**Cost.** One more query every two seconds, which reads a row for each job and partition, and no task's.
