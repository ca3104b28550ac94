# What a module kept was of another class in the next task

**Found by** a model that tested `97928c34`.

**How it showed.** A module kept a table of the script's enum members. They equalled the task's in 1 task of 10.

**Cause.** Each task made its classes anew, so that it got nothing of an earlier task.

**Fix.** A class that survives the collection after a task is used again, and is set back to what the call brings.

**Test.** The case `kept_state` of `python/tests/test_scripts.py`, and `test_a_class_that_a_module_keeps_has_nothing_of_an_earlier_task`. Both fail without the fix.
