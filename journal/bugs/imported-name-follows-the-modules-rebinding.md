# An imported name followed the module's rebinding

**Who found it.** A model that tested `58d79661`.

**How it showed.** A module bound its global to a new list. In later tasks the script's name had the new list's contents.

**Cause.** The interpreter remembered the first contents, but not the first object.

**Fix.** [The rule](../copying-classes.md#objects-of-the-users-modules) is now that a script's name is bound to the module's own object, which is never replaced. The interpreter remembers that object.

**Test.** The case `imported_name_that_the_module_binds_anew` of `python/tests/test_scripts.py`.
