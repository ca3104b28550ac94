# Tasks shared a function's data

**How it showed.** `clients/python-tasks-share-a-functions-data.py`: a sweep over a class attribute, 1, 2, 3, 1, 2, 3, gave 10, 20, 30, 30, 30, 30.

**Cause.** An interpreter kept loaded functions, with the globals and classes that had travelled with them. Below that, cloudpickle keeps one class
for each that was sent, and fills it in again whenever a pickle names it. So a later task got an earlier one's class, and a result of a class from
`__main__` set that class back, in the submitting program and in tasks that took the result.

**Fix.** An interpreter keeps only the bytes, loads them for each task, and first has cloudpickle forget its classes. Loading a result leaves alone a
class that is there already.

**Test.** `python/tests/test_isolation.py`: `each_call_has_its_functions_classes_and_globals_as_submitted`, `a_result_does_not_set_its_class_back`.

**Cost.** Each task unpickles its function, with all the data that it holds. The package uses two private tables of cloudpickle's.
