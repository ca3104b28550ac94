# A shutdown waited for ever after a `map` had raised

**How it showed.** A `map` met an argument that cannot be pickled. `shutdown(cancel_futures=True)`, as in a `finally`, then never returned.

**Cause.** The call was noted as pending before it was sent, and stayed so. The shutdown waited for its end.

**Fix.** `map` forgets such a call, as `submit` does.

**Test.** `a_shutdown_does_not_wait_for_a_call_that_a_map_could_not_send` in `python/tests/test_closing.py`.

**Cost.** None.
