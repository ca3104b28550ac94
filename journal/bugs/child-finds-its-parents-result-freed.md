# A child found its parent's result freed

**Who found it.** A model that tested [freed results](../python-values.md#freeing-results), and had not written them, and again one that tested `e2210dd9`, as `own-result-is-freed-before-a-child-takes-it`.

**How it showed.** A function spawned a task that takes its large result, by `TaskId(current_task().id)`. The program read that result and dropped its future, and the child failed.

**Cause.** The executor knows only the takers that it has submitted.

**Fix.** From format 15, the stores keep the value of any task that has spawned, since it may have passed its id on to any depth. Counting takers would need every partition to tell the value's home.

**Test.** `test_values.py::test_the_result_of_a_function_that_has_spawned_is_not_freed`, which fails with the binary from before the fix.

**Cost.** Such a result takes its room until the job is removed.
