# A different call got the result of the first under its id

**Found by** `test_globals_and_futures_count_between_programs`, which failed in two of three runs by a model that was mending other flaws of ids.

**Cause.** A future is expected before its call is pickled. The thread that follows the job could hear the first call's ending meanwhile,
when there was no digest to compare it with.

**Fix.** That thread waits until the call is added, and then compares the two.

**Test.** `test_an_ending_that_comes_while_a_call_is_pickled_is_compared_with_it` holds the pickling up until the ending has come.
