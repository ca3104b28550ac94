# installed-hook-lacks-keywords

An installed package's registry can file a script's class wrongly in a task, if its hook is a metaclass or reads the class's methods or `**keywords`. So can any registry that is kept in a closure. Define the class in a module.

**Who found it.** A model that read the code. The model that mended this area wrote the script.

**How it showed.** [Its script](../../../checks/known/python/installed-hook-lacks-keywords.py) has the steps. The script's class takes the place of the package's default reader.

**Cause.** The hook runs on [the copy of a class](../../copying-classes.md), which has no keywords or methods yet.

**Not fixed.** An `__init_subclass__` that names its keywords [is mended](../decorated-class-is-in-no-registry.md). Most libraries' other hooks and metaclasses reach only caches, and to rewrite those could break classes that load well today.
