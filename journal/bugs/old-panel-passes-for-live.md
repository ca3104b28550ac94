# An old panel of the dashboard passed for live

**How it showed.** A store was paused for 12 s during a job page's query of tasks. The page then rested for ten times that. For 120 s its top said "3 failed", and an unmarked panel "No task has failed".

**Cause.** Three pieces of code each listed the reasons for which their panels might be stale, and one list lacked the rest. Another took a tab for fresh as soon as it was shown again.

**Fix.** A panel marks itself unless it has been confirmed within 8 s, counted from the question and not from the answer. Any cause of delay then shows, even an exception.

**Tests.** `a_jobs_page_marks_its_panels_while_it_rests_after_a_slow_read` and `a_page_that_was_hidden_stays_marked_until_it_is_answered`, in a browser.

**Cost.** The panels of a running job whose pass takes about a second or more are marked for a part of each rest.
