# A submitter could add a task to another's job

**How it showed.** `submitter-adds-to-anothers-job`: a submitter attached to an admin's open job, and added a task under an id that the admin was about to use. The admin's program unpickled her result, and so ran her code.

**Cause.** A store checked only the caller's role. A procedure did not know who had called it, so jobs had no owners.

**Fix.** A store now *signs* the calls that ask for it: it puts the connection's credential into the call before that is logged, and refuses a call that comes signed. A job keeps the credential that opened it, and tells its partitions.
`Grow`, `Submit`, `PinBlocks` and `SealJob` change the job only for that credential or an admin's. A job's own tasks add to it as before, and anybody may still cancel, close, retry or remove it.

**Test.** `roles::owners`, and in Python `test_a_submitter_cannot_make_up_the_results_of_an_admins_open_job`, which was expected to fail.

**Cost.** Format 9: those calls are copied once more and grow by up to 13 bytes, and jobs and their parts have an `owner`. A job from format 8 has none, and stays open to all.
A submitter whose credential has been replaced needs an admin to resume a submission.
