# large-imported-object-is-two

After `from helpers import TABLE`, a task's changes to `TABLE` do not reach the module's functions if it is large, holds instances, is also held inside the module, or was changed before the call. Write `helpers.TABLE`.

**Who found it.** The model that fixed [the simpler cases](../imported-object-is-split-in-two.md).

**How it showed.** [Its script](../../../checks/known/python/large-imported-object-is-two.py) has the steps. The bug breaks P18 of [the promises](../../../checks/PROMISES.md).

**Cause.** The script's functions get a copy, and the module's functions use the module's own.

**Not fixed.** Joining the two was tried, and works for small plain data. [Copying classes](../../copying-classes.md#objects-of-the-users-modules) says why the rest can neither be joined nor go by name.
