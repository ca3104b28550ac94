# An earlier task made an imported object a copy

**Found by** a model that tested the Python package.

**How it showed.** A task filled a module's table without naming it. In that interpreter's later tasks, `from helpers import GENES` was an empty copy.

**Cause.** The copy was compared with the module's object as it was when a call first named it.

**Fix.** It is also compared with the object as its import left it. An object that then had over 20,000 parts is not noted, and a task that changes it [fails](imported-object-may-be-two.md).

**Test.** The case `imported_object_that_an_earlier_task_has_filled` of `python/tests/test_scripts.py`.

**Cost.** An import goes through the objects of the user's modules once.
