# `history` missed failures after a retry

**Found by** a model that tested `e2210dd9`.

**How it showed.** 20 tasks failed again at each `job retry`, and `tasks_failed` rose by 13 or 14.

**Cause.** It took the difference of a count that a retry resets.

**Fix.** From format 15 a part also keeps the sum of what was reset.

**Test.** `investigating::the_history_agrees_with_the_tasks_on_failures_reruns_and_all_kinds_of_input`. On a build from before the fix it fails at an earlier step. Its later steps are those of the script that showed this bug.
