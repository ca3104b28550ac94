# A large imported object was two objects in a task

**Who found it.** The model that fixed [the simpler cases](imported-object-is-split-in-two.md).

**How it showed.** After `from helpers import TABLE`, a task's changes did not reach the module's functions if the object was large, held instances or was also held inside the module.

**Cause.** The copy took the place of the module's object, which it could not do if anything else referred to that.

**Fix.** [The rule](../copying-classes.md#objects-of-the-users-modules) is now that a script's name is bound to the module's own object, which is never replaced. [Some cases were left](imported-object-may-be-two.md).

**Test.** The case `imported_objects_of_any_size_and_shape` of `python/tests/test_scripts.py`.

**Cost.** Each task compares the whole copy. [Copying classes](../copying-classes.md#cost) has the time.
