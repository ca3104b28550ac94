# `jobs` and `tasks` disagreed after a retry

**How it showed.** `counts-disagree-after-retry`: after a retry and a cancellation at once, `jobs` said that 0 tasks were skipped and `tasks` had 501,697 such rows, for good.

**Cause.** A retry resets the counts at once and revives the rows in steps, and stopping the job ended those steps.

**Fix.** A row that is yet to be revived is shown as waiting, or as cancelled. The steps go on in a stopped job.

**Test.** `the_counts_agree_with_the_rows_during_a_retry_and_after_it_is_cancelled` among the kernel's scenarios.

**Cost.** None.
