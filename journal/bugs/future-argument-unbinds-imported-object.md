# A future among the arguments made an imported object a copy

**Found by** a model that tested the Python package.

**How it showed.** After `from helpers import GENES, load`, a function called `load()` and found `GENES` empty, but only if one of its arguments was a future.

**Cause.** The unpickler for such calls was in a cycle with its own memo. So the memo still referred to the copy when its references were counted.

**Fix.** What the memo holds no longer refers to the unpickler.

**Test.** The case `imported_object_beside_a_future` of `python/tests/test_scripts.py`.
