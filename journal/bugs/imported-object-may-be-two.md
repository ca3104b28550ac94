# An imported object was two, silently

**Who found it.** The model that fixed [the other cases](large-imported-object-is-two.md).

**How it showed.** After `from helpers import TABLE`, a task's changes to `TABLE` did not reach the module's functions if the program had changed it, if the call also held it, or if it was no tree of plain data and ordinary instances.

**Cause.** The script's functions get a copy, and the module's functions use the module's own.

**Fix.** They are still two, but the task now fails, and names the object, if it changes either so that they differ, and its code can reach the module's. [Copying classes](../copying-classes.md#when-they-stay-two) has the options and the limits.

**Test.** `test_a_task_fails_rather_than_give_what_a_pool_does_not`, and the case `changed_imported_object_that_one_side_uses` of `python/tests/test_scripts.py`.

**Cost.** Such a task searches its code. If that reaches the module's object, it pickles both objects twice, into a checksum. On a loaded machine, a task's CPU time went from 0.54 to 0.59 ms with a small dict, and from 6 to 50 ms with an array of 40 MB.
