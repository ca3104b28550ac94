# changed-private-attribute-goes-unnoticed

If a task changes only the private attributes of an object that it has by `from helpers import X`, the module's code may still read the unchanged object, and the task succeeds with a wrong result. That takes an object that travels as a copy, such as one that holds an array or a `deque`. Write `helpers.X`.

**Who found it.** A model that tested imported objects, as one case of `changed-imported-object-goes-unnoticed`. [The other cases are fixed](../fixes-of-registries-and-imports-missed-and-refused.md).

**How it showed.** [Its script](../../../checks/known/python/changed-private-attribute-goes-unnoticed.py) has the steps. The task gives 0 where the program gives 1.

**Cause.** `imported.py` binds a script's name to the module's object only if that is a tree of plain data. Otherwise the two stay apart, and `doubles.py` fails a task that changes either. It leaves private attributes out of that comparison.

**Not fixed.** More kinds of object are now bound, which cured the case that was found. To compare private attributes too would fail tasks that only fill a private memo, and nothing tells a memo from state.
