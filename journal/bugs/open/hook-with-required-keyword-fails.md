# hook-with-required-keyword-fails

A task cannot load a script's class if a module's `__init_subclass__` requires a keyword or a method, or refuses the name that it gets without them. Define the class in a module.

**Who found it.** A model that tested registries.

**How it showed.** [Its script](../../../checks/known/python/hook-with-required-keyword-fails.py) has the steps. The task fails with the hook's own `TypeError`.

**Cause.** The hook runs on [the copy of a class](../../copying-classes.md), which has no keywords or methods yet.

**Not fixed.** No code was tried. To pass over a hook that raises would lose what it does outside the tables that `registries.py` finds, and so turn an error into a wrong result.
