# A table that a class's method consults found none of its keys

**Found by** a model that tested `97928c34`.

**How it showed.** A set of a frozen dataclass's instances, which one of its methods names, had all its entries and found none. `__setstate__` and `__new__` were missed in the same way.

**Cause.** The set was loaded as part of the class, before the class had any method.

**Fix.** The methods that loading an instance may call, and the attributes that those name, are put in place first.

**Test.** The case `instances_that_methods_refer_to` of `python/tests/test_scripts.py`, as a file and with `-c`. It fails on the package as it was before the fix.
