# A child of `multiprocessing` dropped the tasks that it had submitted

**How it showed.** Three children each connected anew, as the manual says, attached to a job, submitted 50 tasks and returned. All exited with 0, and the job ended `done` with no task.
Tasks that were submitted after the client had closed, as by an older `atexit` function, were lost in the same way.

**Cause.** The flush at a program's end hung on `atexit`, and a forked child ends by `os._exit`. And a client saw to its jobs only once.

**Fix.** A finalizer of `multiprocessing` waits for the child's threads, closes its clients, and makes the exit code 120 if a task was not saved.
Once a client has closed, each `submit` and `map` through it flushes. A process that is killed, as by `Pool.terminate`, or that calls `os._exit` itself, must still flush first.

**Test.** `a_child_of_multiprocessing_ends_as_a_program_does` and `a_task_that_is_added_after_its_client_has_closed_is_saved` in `python/tests/test_closing.py`.

**Cost.** The package imports `multiprocessing`. A child now waits for its jobs that have no name, as a program does.
