# imported-table-slows-each-task

A task that only reads a large imported table can take seconds, where `e2210dd9` took milliseconds.

**Who found it.** A model that tested the Python package. [The check of imported objects](../../copying-classes.md) causes it.

**How it showed.** [Its script](../../../checks/known/python/imported-table-slows-each-task.py) has the steps. Twelve tasks with a DataFrame of a million rows took 25 s, against 0.1 s. A dict of 100,000 lists took five times as long, and an array of 80 MB that the program had changed twenty times.

**Cause.** If a task has a copy beside the module's own object, both are pickled before and after it, to see whether one has changed.

**Not fixed.** Unchanged arrays are now the module's own object, and cost nothing. DataFrames are not. To leave large pairs unchecked would bring the wrong answer back.
