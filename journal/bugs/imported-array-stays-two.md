# An imported object with an array stayed two

**Found by** a model that tested imported objects. One case was the known issue [`changed-private-attribute-goes-unnoticed`](open/changed-private-attribute-goes-unnoticed.md).

**How it showed.** After `from helpers import THETA`, a task changed the array, called the module, and changed it back. Its gradient was 0. The check also missed a module's code behind `numpy.vectorize`, `getattr` or joblib, and failed tasks that only read a `defaultdict(float)` or a masked array.

**Cause.** Only trees of plain data and ordinary instances were bound. All else was left to `doubles.py`, which goes by names and by the end state.

**Fix.** `insides.py` also compares arrays, deques, slots, named tuples, namespaces and own subclasses of containers, so these are bound. `doubles.py` sees into joblib's batches, and overlooks constant defaults and fill values.
A first design bound them only if the call's code reached the module's object. It kept every miss of that search, and was dropped.

**Test.** In `python/tests/test_scripts.py`: the cases `imported_objects_with_private_state`, `imported_arrays_that_a_task_changes_and_puts_back` and `imported_defaults_that_reading_fills`, and `test_a_batch_of_joblibs_fails_like_its_function`.

**Cost.** A task's changes to such an object now last, as in a pool. A large array's checksum is kept by its constant's id, so the interpreter reads it once. Milliseconds of CPU a task, on a loaded machine:

| the task names | before | after |
| --- | --- | --- |
| an array of 40 MB that its module uses too | 51 | 1 |
| the same, changed by the program | 51 | 53 |
| 50,000 named tuples that its module uses too | 980 | 169 |
| the same, which it does not use | 78 | 156 |
| 10,000 small arrays | 27 | 49 |
