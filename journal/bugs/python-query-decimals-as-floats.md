# `query` dropped digits of decimals

**Who found it.** A model that read the code and the manual, and had not written them.

**How it showed.** 12345678901234567.89 came as a float.

**Cause.** Every decimal with a fraction was cast to a float.

**Fix.** A column comes as Arrow's decimals if a float would change any of its values. Others stay floats, so that programs go on working.

**Test.** `python/tests/test_queries.py`: `a_decimal_loses_no_digit`.
