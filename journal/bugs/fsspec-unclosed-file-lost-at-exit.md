# A file that was open at exit was lost

**How it showed.** `logging.basicConfig(stream=files.open(...))` left no file.

**Cause.** Only the file's finalizer saved it, and Python need not run finalizers at exit. An idle interpreter is killed, and runs none.

**Fix.** Open files are closed at the end of a task, and after a program's last `atexit` hook. An ordinary hook would run before those registered earlier, such as that of `logging`. Wrappers such as `GzipFile` are closed first, or the file would lack its end. A failed save fails the task, or makes the exit code 120.

**Test.** `python/tests/test_exits.py`: `a_program_that_ends_well_saves_what_it_wrote`, `a_task_saves_the_files_that_it_keeps_open_or_fails`.
