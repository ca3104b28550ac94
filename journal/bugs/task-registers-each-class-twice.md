# A task had each registered class twice

**Found by** a model that tested `97928c34`.

**How it showed.** A list that `__init_subclass__` fills had each class twice in the task, so a read was trimmed twice.

**Cause.** The list travels with its entries, and the hook ran again as each class was loaded.

**Fix.** A script's hooks and metaclass do not run for a copy. A module's do, once in each interpreter. See [Copying classes](../copying-classes.md).

**Test.** The cases `registries` and `registry_of_a_module` of `python/tests/test_scripts.py`. Both fail without the fix.
