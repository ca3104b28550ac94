# 200 Monte Carlo trials gave one number

**How it showed.** After `from random import random`, every task drew the same numbers.

**Cause.** The name is a bound method, so the generator's state was pickled with the function.

**Fix.** Shared generators travel by reference, and each call branches the others: see [the decision](../functions-start-clean.md).

**Test.** `python/tests/test_clean_start.py`: `no_two_tasks_draw_the_same_numbers`.
