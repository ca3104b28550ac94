# A result with slots could not be read

**Found by** a model that tested `97928c34`.

**How it showed.** `result()` raised `AttributeError` for an instance of the script's `@dataclass(slots=True)`.

**Cause.** The task's class was made without slots, so its instances were pickled with a `__dict__`.

**Fix.** The class is made with the slots that the original has. Results that are already stored stay unreadable.

**Test.** The case `slots` of `python/tests/test_scripts.py`, as a file and with `-c`. It fails on the package as it was before the fix.
