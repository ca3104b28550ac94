# A step that was committed inside its block was reported as refused

**Who found it.** A model that tested replication and mailboxes, and had not written them.

**How it showed.** `step.commit()` inside `with step:` took effect, and the block then raised `MailboxChanged`. One increment that was repeated on that counted 5.

**Cause.** The block's end committed again, as a new call.

**Fix.** A step remembers what it has committed. A second commit does nothing, or raises if the step has been changed since. After a commit without an answer, a refusal is `OutcomeUnknown`; no test forces that case.

**Test.** `python/tests/test_stopping.py`: `a_step_that_is_committed_in_its_block_takes_effect_once`.
