# The dashboard showed a removed job's failures as those of its namesake

**How it showed.** A running job with one failed task was cancelled, removed and submitted anew while the page was hidden. Another task failed in the new
job. The page went on showing the old task and its error, until the number of failures changed or the job ended.

**Cause.** Failures are read again only if their job has changed, and that was judged by its name, its count and its end.

**Fix.** The time of its submission counts too.

**Test.** `the_failures_of_a_removed_job_do_not_pass_for_those_of_its_namesake` in `web/dashboard.rs`, with a real browser.

**Cost.** None.
