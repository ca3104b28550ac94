# A task's exit hook was taken for a library's

**How it showed.** A task's module made an installed library's recorder at its top level, and the recorder registered a hook that saves it. The tasks were done, and nothing was saved.
So it was with a `weakref.finalize` of an object that a module keeps. And one hook's `sys.exit(0)` hid another's error.

**Cause.** A hook counted as a library's if installed code registered it during any import. Finalizers all share one hook of the standard library.

**Fix.** The innermost module that is being imported decides. A finalizer belongs to the code that made it, so those of installed libraries still never run while their objects live.

**Cost.** A module with such a hook takes a new interpreter for each task.

**Test.** `test_exits.py`: `..._registers_through_a_library_runs` and `..._exit_hooks_run_before_it_is_done`.
