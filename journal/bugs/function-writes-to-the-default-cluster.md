# A function's module wrote to the default cluster

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** A module made `fsspec.filesystem("tablestack")` at its top. The files went to the user's cluster of `tablestack up`, even those of a task that raised.

**Cause.** [An earlier fix](function-opens-the-default-cluster.md) asked whether a task runs, but modules were imported before the task began.

**Fix.** The question is now whether the process is an interpreter or was started by one. The task begins before anything is unpickled, so a module can read files as it is imported. `Client()` without an access file is refused there.

**Test.** `python/tests/test_like_a_pool.py`: `a_module_uses_its_tasks_cluster_as_it_is_imported`.
