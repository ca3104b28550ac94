# An `rm` that had timed out deleted a newer file

**Found by** a model that tested `e2210dd9`.

**How it showed.** `fs rm` gave up, and the outage passed to other stores. The user saved a newer version, which the old `rm` deleted when those returned.

**Cause.** A partition expired parked calls only while it was up and another seemed down.

**Fix.** [A call's deadline and age](../calls-have-deadlines.md) are checked when it resumes, from format 15.

**Test.** The scenario `answers::a_parked_change_takes_no_effect_once_its_caller_may_have_gone`. By reading, nothing else refuses its late cases.
