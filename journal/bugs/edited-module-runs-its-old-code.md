# A module that was edited ran its old code in every later executor

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** A function imported an own module inside itself. After an edit it gave 20, where a new process pool gives 300.

**Cause.** A source was read again only if the submitter had reloaded its module.

**Fix.** Each new executor compares the sources' bytes with the files.

**Test.** `python/tests/test_like_a_pool.py`: `a_new_executor_runs_a_module_as_it_is_now`.

**What the fix broke.** A model that tested it, and had not written it, found this. A second executor switched a running one to the edited code. Each executor now has its own bundle, and reads the sources itself. Test: `an_executor_keeps_its_source_when_another_reads_an_edit`.
