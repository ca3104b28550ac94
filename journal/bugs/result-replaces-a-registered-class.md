# A result put an empty twin of its class into a registry

**Found by** a model that tested `97928c34`.

**How it showed.** After one task had returned an instance, the registry that `__init_subclass__` fills held an empty class, in the program and in later tasks.

**Cause.** cloudpickle makes a class, which runs the hook, before it looks whether the process has it.

**Fix.** The id is looked up first, and a script's hooks never run for a copy. See [Copying classes](../copying-classes.md).

**Test.** The case `registries` of `python/tests/test_scripts.py`, as a file and with `-c`. It fails on the package as it was before the fix.
