# The takers of one result drew the same random numbers

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A task returned an object whose class draws from the script's global generator. Twenty tasks took its future, and all drew the same number.

**Cause.** The class travelled with the result, with a copy of each generator in its globals, and nothing branched those.

**Fix.** A result lists the generators in its code after its pickle, where older packages ignore them. A task that takes it branches them by its own id. A program that loads it gives the copies labels of their own, since a returned closure repeated the numbers of the script's generator too.

**Test.** `test_streams.py`: `test_the_takers_of_a_result_draw_different_numbers_from_its_code` and `test_a_returned_function_does_not_repeat_the_scripts_numbers`. Both fail with the package from before the fix.

**Cost.** These streams repeat from run to run only if the taker has a chosen id. A count would need a new field in a call's row, which older workers refuse.
