# A spawned task was taken for a user's

**How it showed.** `clients/python-spawned-task-gets-anothers-result.py`: the children of task `cube` never ran, and had the results of the user's
`cube/0` to `cube/2`.

**Cause.** A made-up id was the parent's, a slash and a number, which is also how people name tasks. A second task of an id is a repeat.

**Fix.** Every made-up id ends in `//` and a number, and `options(id=…)` refuses that ending.

**Test.** `python/tests/test_isolation.py`: `a_made_up_id_is_no_users`.

**Cost.** Made-up ids look different. An attempt that is run again after an upgrade names its children in the new way.
