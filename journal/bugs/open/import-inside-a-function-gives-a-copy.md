# import-inside-a-function-gives-a-copy

If `from helpers import X` stands inside a function of your script, its inner functions take a copy of `X` to their tasks, and the module's code misses their changes to it. Write `helpers.X`.

**Who found it.** A model that tested imported objects.

**How it showed.** [Its script](../../../checks/known/python/import-inside-a-function-gives-a-copy.py) has the steps. The task gives 1 where the program gives 2. So does `e2210dd9`.

**Cause.** `imported.py` binds and checks only a function's globals, and this name is a cell of its closure.

**Not fixed.** No code was tried. A cell may as well hold an argument, as in `make(helpers.SETTINGS)`, and to bind that would pass one task's changes on to the next.
