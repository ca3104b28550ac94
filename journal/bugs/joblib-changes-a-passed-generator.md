# joblib's calls got other numbers from a passed generator than under loky

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** A seeded generator was an argument of two calls, and the second drew differently.

**Cause.** The batch was submitted as the function, whose generators get a stream for each call.

**Fix.** The batch is an argument.

**Test.** `python/tests/test_like_a_pool.py`: `joblib_gives_each_call_a_copy_of_a_generator_that_is_passed`.
