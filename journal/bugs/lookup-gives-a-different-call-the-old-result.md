# A call got the old result of its id

**Who found it.** A model that tested the package and had not written it.

**How it showed.** `abs(2)` under the id of `abs(1)` gave 1, if another thread polled `job.future(id)` while the call was pickled. A named job's calls also kept their results after `helpers.py` was edited. And a test of this hung in 3 of 265 runs.

**Cause.** A lookup resolved the waiter without comparing digests. The digest knew a module's function only by its name. The follower was started before its first waiter was recorded.

**Fix.** [Calls are no longer compared](../ids-and-resuming.md). The identity that an ending must bear is recorded before the waiter, and the waiter before the follower starts. Every ending is checked in one place.

**Test.** `test_ids.py`: the two `a_lookup_…` tests, and `a_follower_that_runs_ahead_finds_its_first_waiter`.
