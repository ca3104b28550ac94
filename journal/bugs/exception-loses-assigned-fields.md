# An exception lost the `errno` or `lineno` that its constructor had assigned

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** Those arrived as `None`, and a subclass of `ExceptionGroup` with its own `__new__` as `TaskFailed`.

**Cause.** The exception was rebuilt from `args` and its dictionary, which hold none of that.

**Fix.** The fields of `OSError` and `SyntaxError` travel too, and a group is rebuilt from its message and its exceptions.

**Test.** `python/tests/test_like_a_pool.py`: `an_exception_keeps_what_its_constructor_has_assigned`.
