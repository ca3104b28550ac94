# The fixes for registries and imported objects missed some cases, and refused others

**Found by** a model that tested [those](modules-hook-lacks-keywords.md) [fixes](imported-object-may-be-two.md).

| name | how it showed | cause | fix |
| --- | --- | --- | --- |
| `changed-imported-object-goes-unnoticed` | A change to a `Series`, or to an object with slots or a pattern, still gave a wrong result. So did a use by an operator or a late import | Those were not compared, or not reached | They are |
| `imported-memo-fails-its-task` | A task that only read an object with a memo failed. The fix caused that | A pattern or a date kept the object two, and filling counted as a change | Such values no longer do, and a `defaultdict`'s empty entries do not count |
| `registry-has-a-keywords-default` | A class was filed with its hook's default priority | Numbers and records were not compared | They are |
| `hooked-class-no-longer-loads` | A task that never used the registry failed. The fix caused that | The load itself failed, and the user's metaclass got data without methods | Only a task whose code reaches the wrong table fails. Only an installed metaclass gets the data, and a hook gets `__doc__` too |

**Test.** The cases `registries_of_which_a_task_uses_only_the_right_ones` and `imported_objects_that_reading_fills` of `python/tests/test_scripts.py`, and the last object in its `test_a_task_fails_rather_than_give_what_a_pool_does_not`.

**What is left.** If an object stays two, a change to only its private attributes goes unnoticed, and a public memo that fills fails the task.
