# callback-misses-its-calls-argument

If a call takes a global object and a callback that uses it, as in `submit(train, model, lambda: model.loss())`, the callback gets a second copy and misses the function's changes. Give the callback the object as a parameter.

**Who found it.** A model that tested these fixes and had not written them.

**How it showed.** [Its script](../../../checks/known/python/callback-misses-its-calls-argument.py) has the steps. The bug breaks P21 and C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the task returned 0, and the same call in the program 7

**Cause.** Since [the fix of a module's second copies](../argument-replaces-the-functions-globals.md), `_reduce_definition` in `pickling.py` puts a callback's globals into `ModuleState`'s pickle, which shares no data with the arguments. So `lambda x=MISSING: x is MISSING` is false too, and a closure under `functools.wraps` is split likewise. All were right before that fix. A process pool does the same to a named function, but refuses a lambda.

**Not fixed.** It was found too late to try a fix. A lambda could take those globals from the arguments' pickle that are in it and that the function does not use.
