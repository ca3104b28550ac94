# A module's metaclass lacked a keyword from the script's

**Who found it.** A model that tested `58d79661`.

**How it showed.** Every task failed with a `TypeError`.

**Cause.** A task passes over a script's metaclass, which had supplied the keyword.

**Fix.** The script's method runs if the module's cannot be called without it.

**Test.** The case `metaclass_that_feeds_a_modules` of `python/tests/test_scripts.py`.

**Cost.** Such a metaclass's side effects happen again, as in `e2210dd9`.
