# A decorator wrote to a copy of its module's globals

**Found by** a model that tested `97928c34`.

**How it showed.** A module's decorator set one of its globals around a script's function. The module's functions saw the default: `hg38` for `hg19`.

**Cause.** Each function that travelled by value got new globals.

**Fix.** A module's function that bears another module's name, or holds a script's function, runs in its own module. Other lambdas and inner functions still bring their globals. A pool cannot send those, and programs rely on the copy.

**Test.** The case `decorators` of `python/tests/test_scripts.py`, as a file and with `-c`. It fails on the package as it was before the fix.
