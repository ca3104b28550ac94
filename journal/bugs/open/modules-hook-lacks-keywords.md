# modules-hook-lacks-keywords

In a task, a module's `__init_subclass__` or metaclass runs on your script's class without the class's keywords and methods, and the metaclass without its data too. So it may file the class wrongly. Define such a class in a module.

**Who found it.** A model that tested `58d79661`. It is what is left of [this bug](../modules-hook-sees-half-a-class.md).

**How it showed.** [Its script](../../../checks/known/python/modules-hook-lacks-keywords.py) has the steps. The bug breaks P18 of [the promises](../../../checks/PROMISES.md).

**Cause.** Python keeps no record of a definition's keywords, and a class's methods can be loaded only once the class exists.

**Not fixed.** To run the hook on the whole class would give it the methods, but it would then change the class's lists a second time. Keywords would need a hook in `__build_class__`, before the script has imported this package.
