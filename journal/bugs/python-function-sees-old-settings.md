# A function was sent with old settings

**How it showed.** `clients/python-function-sees-old-settings.py`: with a module that travels by value, settings 1, 2, 3 gave 10, 10, 10.

**Cause.** A function that seemed to hold no data was pickled once, and any module counted as no data. Defaults that were set later were missed too.

**Fix.** The cache is gone.

**Test.** `python/tests/test_isolation.py`: `a_function_is_sent_as_it_is_now`.

**Cost.** Each `submit` pickles its function, which takes about 20 µs for a small one. `map` pickles it once, as before.
