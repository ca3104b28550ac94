# A task's signal settings reached the next task

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** After one function had ignored SIGCHLD, the next one's `subprocess.run(["false"], check=True)` succeeded.

**Cause.** Only the folder, the variables and the umask were looked at between tasks.

**Fix.** The interpreter ends if a task has changed a handler, the signal mask, a timer, the niceness, the affinity or a resource limit. A handler that a module sets on import lasts as the module does.

**Test.** `python/tests/test_like_a_pool.py`: `a_task_finds_no_setting_of_an_earlier_one`.

**Cost.** 17 µs for each task, at a load of 150. A task that leaves such a setting costs a new interpreter.
