# Python's executor broke three promises of `concurrent.futures`

**How it showed.** The script `python-executor`. One result that could not be unpickled hung all later futures. `shutdown(cancel_futures=True)` killed running calls. A `map` that had failed ran on.

**Cause.** A result that exited while it was unpickled ended the thread that settles futures. The only way to cancel was to cancel the whole job.

**Fix.** That thread outlives whatever a result raises. Calls that have not begun are withdrawn one by one.

**Test.** `test_a_result_or_a_callback_that_exits_hangs_no_other_future`, `test_cancelling_futures_spares_the_calls_that_have_begun` and `test_a_map_that_fails_withdraws_its_other_calls_and_no_others`, in [`test_executor.py`](../../python/tests/test_executor.py).

**Cost.** The protocol has a new procedure, `Withdraw`.
