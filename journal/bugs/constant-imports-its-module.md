# A constant made its task import the module

**Found by** a model that compared scripts with `e2210dd9`. No release had these.

| name | how it showed | cause | fix |
| --- | --- | --- | --- |
| `constant-now-imports-its-module` | A function used only `SAMPLES` from `config`. Each interpreter ran that module, whose `open(LOG, "w")` emptied the program's file | Binding a name imported its module | `needed.py` imports it only if the call's code, or an own module that is imported, may come to import it |
| `imported-defaults-leak-between-tasks` | `PARAMS.update(more)` lasted into later tasks | The same | The same. Where the job uses the module, it is a pool's answer, and the changelog has the step |
| `equal-but-changed-import-is-dropped` | The program's `Decimal("0.100")`, time zone or `default_factory` gave way to the module's | They were compared by `==`, or not at all | They are compared exactly |

**Test.** In `python/tests/test_scripts.py`: `test_a_module_is_imported_only_if_the_call_may_use_it`, and the case `imported_objects_that_are_changed_to_equal_ones`.

**What is left.** Code that names `import_module` or `__import__` counts as importing everything. If only a library imports the module, as `pickle.load` may, that one task has an unchecked copy, as with `e2210dd9`.
