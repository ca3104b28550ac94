# imported-object-may-be-two

After `from helpers import TABLE`, a task's changes to `TABLE` do not reach the module's functions if the program has changed it, if the call also holds it, as an argument or a default, or if it is more than a tree of plain data and ordinary instances. Write `helpers.TABLE`.

**Who found it.** The model that fixed [the other cases](../large-imported-object-is-two.md).

**How it showed.** [Its script](../../../checks/known/python/imported-object-may-be-two.py) has the steps. The bug breaks P18 of [the promises](../../../checks/PROMISES.md).

**Cause.** The script's functions get a copy, and the module's functions use the module's own.

**Not fixed.** To write the program's changes into the module would leave them there for later tasks, and an argument must stay a copy. See [copying classes](../../copying-classes.md#objects-of-the-users-modules).
