# Calls that differed in a model's default shared one result

**Who found it.** A model that tested the fixes, and had not written them.

**How it showed.** A second call under an id got the first one's result, though a pydantic field's default or a class's `__new__` differed.

**Cause.** The digest left out all special members of a class but plain functions.

**Fix.** Static and class methods count, and so do pydantic's fields and private attributes. Data that other libraries keep under special names still does not.

**Test.** `test_ids.py`: `test_a_script_repeats_its_call_until_it_is_changed`.

**Lead.** In one try, a task that had made an instance of a model with many kinds of field, and then repeated its program's call, was refused. The cause is not known, nor whether this fix brought it.
