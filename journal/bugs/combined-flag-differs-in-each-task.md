# A combination of flags was another object in each task

**Who found it.** A model that tested `58d79661`.

**How it showed.** A module's set held `Right.READ | Right.WRITE` once for each task.

**Cause.** Each call cleared the enum's table of values, where Python keeps the combinations.

**Fix.** They stay.

**Test.** The case `combined_flags_that_a_module_holds` of `python/tests/test_scripts.py`.
