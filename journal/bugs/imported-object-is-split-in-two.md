# An object from `from helpers import X` was two objects in a task

**Found by** a model that tested `97928c34`.

**How it showed.** `look_up(gene) is MISSING` was never true, and a task's `SETTINGS["cutoff"] = n` did not reach the module's functions.

**Cause.** Every global that is no function, class or module was sent as a copy.

**Fix.** A sentinel of the user's modules, and `dataclasses.MISSING`, goes by name. The name of a container or instance of plain data is bound to the module's, unless the program has changed it. [Copying classes](../copying-classes.md) has the cases that stay two objects.

**Test.** The cases `imported_objects` and `parts_of_imported_objects` of `python/tests/test_scripts.py`. Both fail without the fix. `imported_objects_that_the_program_has_changed` guards what worked.
