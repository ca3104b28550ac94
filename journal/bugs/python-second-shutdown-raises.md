# A second shutdown said that there was no such job

**How it showed.** After `shutdown(wait=False)`, the end of the `with` block raised `NotFound` in five runs of eight.

**Cause.** Both shutdowns waited for the job's end, and then removed it. The slower found it gone.

**Fix.** A shutdown that finds the job gone returns, if this executor has itself begun to remove it. All results have been fetched by then.

**Test.** `a_shutdown_that_another_overtakes_ends_quietly` in `python/tests/test_closing.py`.

**Cost.** None.
