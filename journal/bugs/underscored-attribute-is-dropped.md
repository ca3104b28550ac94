# A class lost an attribute that began with an underscore

**Who found it.** A model that tested `58d79661`.

**How it showed.** With two bases, a task got another `_threshold` than the class had set. An enum lost `__str__ = str.__str__`.

**Cause.** cloudpickle leaves out what a base has too. The fix for that guessed that names with an underscore are Python's own.

**Fix.** Exactly what cloudpickle has left out for that reason is put back, but for `enum`'s own `_names_`.

**Test.** The case `attributes_that_a_base_has_too` of `python/tests/test_scripts.py`.
