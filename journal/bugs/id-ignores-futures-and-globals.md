# Calls that differed in a future or a global shared one result

**Who found it.** A model that tested tasks' results and had not written the code.

**How it showed.** `options(id="x").submit(str, second_future)` gave the result for the first future, and the job was done. So did a function whose global had changed.

**Cause.** The digest leaves out made-up ids and globals, which differ between runs of one script.

**Fix.** A `Job` object or a running task also keeps an exact digest, with both, for its own calls, and raises `ValueError` if it differs.

**Test.** `test_a_call_with_another_future_is_different` and `test_a_call_with_another_global_is_different` in `python/tests/test_ids.py`.

**Cost.** Such a call is walked twice, the second time with the globals that it uses. The time was not measured.

**Still open.** Between two programs, `Job` objects or running tasks, calls that differ only in these still share a result.
