# A script's class stayed in a module's table after its call

**Found by** a model that tested the fix of [decorators' registries](decorated-class-is-in-no-registry.md), which caused the first three rows.

| how it showed | cause | fix |
| --- | --- | --- |
| A sweep set an imported `CONFIG["model"]` to the module's class, the script's, and the module's again. The third task ran the script's | Any table that holds the class passes for a registry, and its entry was written for good. The next call's copy was then bound to that table | `loans.py` undoes such entries, groups and orders before the next call. What the task itself has changed stays |
| After an entry was replaced, a call brought the old one | The entries were cached by the table's size | They are read for each call |
| A task that took an earlier task's result, of the script's class, found that class in the table again | The result carried the entries of its call | They are not filed. [So a class that comes only in a result is in no decorator's registry](open/results-class-is-in-no-registry.md), as with `e2210dd9` |
| A `defaultdict` had the module's factory in place of the program's, if it was of a subclass, or the factory was a closure | The factory, or what it holds, was not compared | It is |
| A task changed an imported dict, and the module's code missed that if only `pickle.loads` imported the module | That import was not foreseen | Code that names the `load` or `loads` of pickle, cloudpickle, dill or joblib may import any module. [Other such imports are open](open/unforeseen-import-misses-a-change.md) |

**Test.** In `python/tests/test_scripts.py`: `test_a_scripts_class_is_in_a_modules_table_only_while_the_program_has_it_there` and the four that follow it.

**Cost.** 1,000 tasks with two decorated classes in a registry of 200 took 4.5 s, against 4.4 s before and 0.8 s with `e2210dd9`. A quicker digest of plain keys made that 3.4 s. One run each.

**What is left.** A table that a class's hook names keeps its entries, as before, since the hook runs once in an interpreter.
