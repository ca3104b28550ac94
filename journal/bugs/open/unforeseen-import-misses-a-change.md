# unforeseen-import-misses-a-change

If a task changes an object that it has by `from helpers import X`, and `helpers` is first imported later in that task by a library, as by `torch.load` or `pandas.read_pickle`, the module's code misses the change. Write `helpers.X`.

**Who found it.** A model that tested imported objects.

**How it showed.** [Its script](../../../checks/known/python/unforeseen-import-misses-a-change.py) has the steps. The task gives 1 where the program gives 2. So does `e2210dd9`.

**Cause.** `needed.py` imports a module for a call only if it foresees a use. Otherwise the name stays a copy, and nothing compares it afterwards.

**Not fixed.** It now foresees `pickle.load`, `joblib.load` and the like. A check of every such copy would pickle each imported constant twice for each task, and to import the module always runs top levels that the call does not need.
