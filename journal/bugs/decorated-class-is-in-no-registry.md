# A decorated class was in no registry

**Found by** a model that tested registries. The last row was a lead from reading.

| how it showed | cause | fix |
| --- | --- | --- |
| After `@helpers.register`, `Interface.register` or a `singledispatch`, a task got the default in place of the script's class | Tables were found only from hooks | `registered.py` looks for the class in the own modules' tables, and those entries travel |
| A `WeakValueDictionary` had the class under a wrong key, and a group had its classes in the order of loading | Weak tables were not known, and only the outermost table was sorted | They are known, and groups are sorted |
| A hook's `cls()` lacked what the script's `__init__` assigns | The hook runs before the copy has methods | A task that uses that table fails |
| An installed `__init_subclass__(cls, suffix="txt")` filed the class under the default | Installed hooks were not followed | Those that name a keyword are. [The others are open](open/installed-hook-lacks-keywords.md) |

**Test.** In `python/tests/test_scripts.py`: the case `registries_that_a_decorator_feeds`, the refusal for `lab.BUILT`, `test_a_decorators_registry_has_the_latest_definition_also_in_a_spawned_task` and `test_an_installed_hook_that_names_a_keyword_files_a_class_as_in_the_program`.

**Cost.** The search comes once for each class that a process defines and sends. Beside a table of 2,000 lists it took 1.7 ms.

**What is left.** A decorator's entry stays behind if it is an instance or a record, or is keyed by the class, since such tables are as often caches. So does one that is made after the class has first been sent.
