# Over 64 prerequisites all became ancestors

**Found by** a model that tested `e2210dd9`.

**How it showed.** A function that only waited for 100 others descended from all their inputs.

**Cause.** A call with over 64 values lists none, so a call that listed none counted all its prerequisites.

**Fix.** From format 15 the worker reports which values the function has fetched. A mark in the call would have changed its identity, by which a named job resumes, and would not tell values from mere waits in one call.

**Test.** `test_lineage_follows_none_and_no_mere_wait_among_many` in `python/tests/test_lineage.py`. It has the steps of the script that showed the bug on the old build, and was not itself run without the fix.

**Cost.** A report has about nine more bytes for each value that did not come with its task.
