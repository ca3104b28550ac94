# An enum lost its metaclass

**Who found it.** A model that tested `58d79661`.

**How it showed.** A script's enum with `metaclass=` had other members in a task when it was iterated.

**Cause.** It was made with the metaclass of its last base.

**Fix.** The metaclass travels.

**Test.** The case `metaclasses_of_enums` of `python/tests/test_scripts.py`.
