# A second use of an id passed unseen if the first had resumed the job

**Found by** a model that tested [the new rule for ids](../ids-and-resuming.md), and had not written it.

**How it showed.** After an executor with `resume=True` had used an id, a different call under it without that option got the first call's result, and the job was done. In a race of two attached programs, it hit 73 of 150 ids.

**Cause.** A call that resumes has no signature, so `add_named` recorded no identity for it. A later call's signature had nothing to differ from.

**Fix.** From format 14 on, the store records a fixed identity for it. A fixed signature in the package would not do: the stores would refuse a call that resumes a signed one.

**What is left.** Until `tablestack upgrade`, the stores must act as in format 13. A job that mixes both kinds of executor is then checked only by each `submit`.

**Test.** `test_the_stores_refuse_an_id_that_a_resuming_executor_has_used`.
