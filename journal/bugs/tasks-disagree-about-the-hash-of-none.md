# Tasks disagree about `hash(None)` before Python 3.12

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** Four tasks gave four values for `hash(("chr1", None))`, though the manual promised one.

**Cause.** Python 3.10 and 3.11 hash `None` by its address, which no seed fixes. A process pool that spawns has the same.

**Fix.** None. Turning off address randomization would weaken every task, and still differ between builds of Python. Patching the type's hash would break the dictionaries that already have that key. Neither was tried. The manual now says what holds.

**Test.** None.
