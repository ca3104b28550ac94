# A class's attributes came sorted

**Found by** a model that tested `97928c34`.

**How it showed.** A function went through `vars` of a class of columns, and swapped `start` and `end`.

**Cause.** cloudpickle sorts the names. It also drops those that a base has too, so with two bases the task could get the wrong one's.

**Fix.** They are sent in their own order, and public ones always.

**Test.** The case `attributes` of `python/tests/test_scripts.py`, as a file and with `-c`. It fails on the package as it was before the fix.
