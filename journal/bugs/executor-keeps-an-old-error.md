# After one long outage, an executor failed for good

**How it showed.** `executor-keeps-an-old-error`: the stores were paused for longer than the client's timeout. When they were back, each `submit` still raised the old error.

**Cause.** The feeder ended with the first call that failed, whatever the reason, so that no later task would be saved after a gap.

**Fix.** In an outage it keeps the batch and sends it again, which leaves no gap either: a second task of one id is a repeat. Whoever has waited for it for a whole timeout gets `OutcomeUnknown`. Only a refusal ends the feeder.

**Test.** `python/tests/test_faults.py`: `an_executor_goes_on_after_an_outage_longer_than_its_timeout_and_leaves_no_gap`.

**Cost.** None. A task whose `flush` has raised is saved later, which that error always allowed.
