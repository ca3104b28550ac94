# A future's value had globals of its own in every script that is a file

**Found by** a model that tested `97928c34`.

**How it showed.** A task took a future whose value was of the script's class. Its methods did not see the global that the function had set: [40, 40, 40] for [30, 20, 10].

**Cause.** Globals were joined only if `__file__` equalled the code's file name, and cloudpickle 3.1.3 names all code `<dynamic-code>`. The tests' `notebook()` has no `__file__`.

**Fix.** The pickler, which still has the real name, marks globals that `exec` has only copied. All others of the same module and file are joined.

**Test.** The case `globals_of_a_value` of `python/tests/test_scripts.py` fails as a file without the fix. `test_a_copy_of_a_scripts_globals_stays_apart_in_a_value` guards the mark.
