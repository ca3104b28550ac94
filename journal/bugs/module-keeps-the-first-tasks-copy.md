# A module kept the first task's settings

**Who found it.** A model that tested `58d79661`.

**How it showed.** A module made an object at its first use, which held the imported dict. Every later task worked with the first one's setting.

**Cause.** Each call put its own copy in the place of the module's dict.

**Fix.** [The rule](../copying-classes.md#objects-of-the-users-modules) is now that a script's name is bound to the module's own object, which is never replaced.

**Test.** The case `imported_object_that_the_module_comes_to_hold` of `python/tests/test_scripts.py`.
