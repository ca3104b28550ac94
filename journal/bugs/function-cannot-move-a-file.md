# fsspec's `mv` raised `TypeError` in a function

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** Every `mv` did. And `rm([existing, missing])` raised, but still deleted the first.

**Cause.** `mv` called the native class's method on a function's stand-in for it. That stand-in made each step an effect at once.

**Fix.** `mv` calls the object's own method, and the steps become effects together, once all are accepted.

**Test.** `python/tests/test_like_a_pool.py`: `a_function_moves_files_and_removes_all_of_a_list_or_none`.
