# `with` ended quietly on a failure that nobody had read

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A function raised, and nobody read its future. The end of `with` removed the job without a word, though the manual promised `TaskFailed`.

**Cause.** A failure counted as shown once its future was settled.

**Fix.** `Failures` keeps apart what a future holds and what `result`, `exception`, `cancelled` or a map's iterator has given. A skipped task that is shown also tells of its causes, and one error speaks for its whole map. A program that is ending by an exception, has cancelled the job, or has taken a report by `wait`, is not told again of what its futures hold.

**Test.** `test_job_endings.py`: `test_a_failure_that_nobody_has_looked_at_is_raised`, `test_a_program_that_just_ends_fails_for_a_failure_that_it_has_not_seen`, which fail with the package from before the fix, and `test_a_failure_that_was_seen_is_not_raised_again`.

**Cost.** A program that reads its failures only after `with` now gets `TaskFailed` there, and must call `wait` first. Leaving it to the future's finalizer would have spared that, but a finalizer cannot raise, and the job would be gone.
