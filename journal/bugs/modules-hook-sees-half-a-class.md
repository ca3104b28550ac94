# A module's hook saw a class without its tuples

**Who found it.** A model that tested `58d79661`.

**How it showed.** A module's `__init_subclass__` filed a script's reader under the suffixes that it inherits, and displaced the module's own reader.

**Cause.** Only strings and numbers were in the class when the hook ran.

**Fix.** The class is made with copies of all its plain data. [Keywords and methods were still missing](modules-hook-lacks-keywords.md).

**Test.** The case `hook_of_a_module_that_reads_data` of `python/tests/test_scripts.py`.

**Cost.** Such a class's data travels twice.
