# A `put` that had timed out replaced a newer file

**Found by** a model that tested `e2210dd9`.

**How it showed.** `fs put --force` gave up in an outage. The user saved a newer version and read it back, and when a second outage ended, the old `put` replaced it.

**Cause.** A parked call with an upload was kept for 320 s, whatever its caller's timeout.

**Fix.** [A call has a deadline](../calls-have-deadlines.md), from format 15.

**Test.** The scenario `answers::a_parked_change_takes_no_effect_once_its_caller_may_have_gone`. By reading, nothing else refuses its late cases.
