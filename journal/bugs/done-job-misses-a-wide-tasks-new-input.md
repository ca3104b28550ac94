# A done job's name missed a new input of a wide task

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** One of a merge's 10,000 inputs was replaced, and the repeated command exited with 0.

**Cause.** Each section of a long task was looked at alone, and those with the reads have no work, so they passed for no program.

**Fix.** Sections are joined first, also in the search for another job's temporary outputs. Work that cannot be decoded is no proof.

**Test.** `submitting::an_ended_job_is_no_success_once_an_input_of_a_wide_task_has_changed`. The code before the fix sees none of its reads.
