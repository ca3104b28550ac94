# With --reuse, a program replaced its own outside input

**Found by** a model that tested `e2210dd9`.

**How it showed.** It did so again at each run. With a cluster file it fails.

**Cause.** URLs were left out of the rules of reuse.

**Fix.** `KeptInputs` fails the task if an output, or a file of an output folder, is an object that it was given.

**Test.** `test_a_job_that_reuses_replaces_no_input` in `test_claims.py`. It fails on a build of `e2210dd9`.
