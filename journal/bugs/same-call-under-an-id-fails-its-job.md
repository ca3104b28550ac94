# The same call under an id failed its job

**Who found it.** A model that tested the fixes, and had not written them.

**How it showed.** An unchanged script was refused in its second run, if its function used `from random import shuffle` or a `TypeVar`.

**Cause.** Since [globals count](id-ignores-futures-and-globals.md), the digest held the shared generator's state, which does not travel, and cloudpickle's random id of the variable.

**Fix.** Both are left out. A future with over 4 KB of a script's objects was reported too, but no longer failed. [One case stays open](equal-future-fails-a-shared-id.md).

**Test.** `test_ids.py`: `test_a_script_repeats_its_call_until_it_is_changed`.
