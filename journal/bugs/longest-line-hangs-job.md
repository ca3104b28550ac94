# A line of 247 MiB hung its job

**How it showed.** The script `longest-line-hangs-job`. The line passed `check`. `submit` was refused each time, and left the job running with no task.

**Cause.** A line was one call, and a call had a lower limit than a line.

**Fix.** [A long line is cut into sections](../cutting-to-size.md), which travel in calls of the usual size.

**Test.** [`a_line_that_is_longer_than_any_string_is_cut_into_calls_of_the_usual_size()`](../../crates/jobfile/tests/plan.rs).

**Cost.** Submissions have a new format.
