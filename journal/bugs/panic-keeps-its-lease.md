# An attempt that panicked kept its lease for ever

**How it showed.** Found by reading. No input is known that makes an attempt panic. With one planted, the task stayed `running`, its slot stayed taken, and its job never ended.

**Cause.** The runtime swallows a spawned future's panic. So the attempt made no report, and the worker went on renewing its lease.

**Fix.** The panic fails the attempt, after its programs have gone, and the error quotes it. The task gets a second opinion. To end the process, as a store does, would let a task that finds such a bug kill six workers.

**Test.** `cli`: `an_attempt_that_panics_fails_its_task_and_frees_its_slot`.

**Cost.** None.
