# An enum's members had no attributes in a task

**Found by** a model that tested `97928c34`.

**How it showed.** What a script's enum set in `__init__` was missing: `AttributeError`, or the default of a `getattr`.

**Cause.** cloudpickle sends only names and values. It also lost aliases, and ran a base's constructor with the wrong arguments.

**Fix.** Members are made without any constructor, and get their `__dict__`, their built-in data and the table of values.

**Test.** The case `enums` of `python/tests/test_scripts.py`, as a file and with `-c`. It fails on the package as it was before the fix.
