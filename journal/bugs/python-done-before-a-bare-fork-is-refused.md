# A function was done before its child by `os.fork` was refused

**How it showed.** `clients/python-forked-effects-lost-or-doubled.py`, with other timings: a function called `os.fork` and returned without waiting, and the child then wrote through the task. 87 of 108 such tasks were done, with no file and no error.

**Cause.** Only [children of `multiprocessing`](python-done-before-its-child-is-refused.md) were waited for.

**Fix.** After a function that has called `os.fork` itself, the interpreter also waits for those children that have neither left the session nor become other programs, as a keeper [counts a subshell](exec-done-while-a-subshell-sleeps.md).

**Test.** `python/tests/test_isolation.py`: `a_child_by_a_bare_fork_is_waited_for…`.

**Cost.** A function that leaves such a child costs a new interpreter, and fails if the child runs for over 10 s more. A daemon's use of the task is still refused in the daemon alone, once the task has ended.
