# A task's change to its argument reached later tasks

**Who found it.** A model that tested `58d79661`.

**How it showed.** An imported dict was an argument, and the function named it too. One task changed its argument, and later tasks got that change in theirs. So did an imported instance without attributes.

**Cause.** The call's only copy, which was also the argument, took the module's present contents.

**Fix.** [The rule](../copying-classes.md#objects-of-the-users-modules) is now that a script's name is bound to the module's own object, which is never replaced. A copy to which an argument refers stays a copy. A sentinel stops going by name once it has attributes.

**Test.** The cases `imported_object_as_an_argument` and `imported_object_without_attributes` of `python/tests/test_scripts.py`.

**Cost.** A dict that is also an argument or a default is [two objects](imported-object-may-be-two.md) again, as in `e2210dd9`.
