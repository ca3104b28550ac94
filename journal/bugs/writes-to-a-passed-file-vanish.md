# Writes to a file that was passed to a function vanished

**Who found it.** A model that tested the package and had not written it.

**How it showed.** A function wrote to an argument that was a text file opened with `a+`, and the task was done with the file empty. A `NamedTemporaryFile` that was passed was deleted by its copy's finalizer. A process pool refuses both.

**Cause.** cloudpickle sends a readable text file as a `StringIO`.

**Fix.** A text file in a call or a result is a `TypeError`, unless it is standard output or standard error.

**Test.** `test_calls.py`: `an_open_file_is_refused_as_by_a_process_pool` and `a_temporary_file_is_refused_and_stays`.
