# One refused task failed all futures

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A resumed script added one new id to a closed job. The futures of the tasks that the job had, and finished, all raised that refusal.

**Cause.** The feeder's refusal ended the follower, whose error went to all that waited.

**Fix.** The feeder names the tasks that it has not saved, and only their futures get the error.

**Test.** `test_interruptions.py::test_a_refusal_fails_only_the_tasks_that_were_not_saved`. It fails with the package and the binary from before the fix.
