# changed-private-attribute-goes-unnoticed

If a task changes only the private attributes of an object that it has by `from helpers import X`, the module's code may still read the unchanged object, and the task succeeds with a wrong result. That takes an object that stays a copy: one that your program has changed or the call holds too, or one with a random generator, a data frame or a cycle. Write `helpers.X`.

**Who found it.** A model that tested imported objects, as one case of `changed-imported-object-goes-unnoticed`. [The other cases are fixed](../fixes-of-registries-and-imports-missed-and-refused.md).

**How it showed.** [Its script](../../../checks/known/python/changed-private-attribute-goes-unnoticed.py) has the steps. The task gives 0 where the program gives 1.

**Cause.** Where `imported.py` cannot bind a script's name to the module's object, the two stay apart, and `doubles.py` fails a task that changes either. It leaves private attributes out of that comparison.

**Not fixed.** [Objects with arrays, deques and slots are now bound](../imported-array-stays-two.md), which cured the script's first form. Its object now has a generator, which must stay a copy to give each task its own numbers. To compare private attributes too would fail tasks that only fill a private memo, and nothing tells a memo from state. A change that the task takes back before it ends is missed as well.
