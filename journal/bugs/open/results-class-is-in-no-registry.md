# results-class-is-in-no-registry

If a script's class reaches a task only inside a future's result, the registry that a module's decorator has put it in lacks it there, so a look-up fails or gives its default. Pass the class too, or define it in a module.

**Who found it.** The model that fixed [entries that outlived their calls](../filed-entry-outlives-its-call.md).

**How it showed.** [Its script](../../../checks/known/python/results-class-is-in-no-registry.py) has the steps. The task gives 1 where the program gives 2.

**Cause.** A call brings the entries of the classes that it refers to, and the program cannot know which classes a result will have.

**Not fixed.** Results brought their entries for a while. A registry cannot be told from a setting, so that put back a class that the program had since replaced.
