# map-repeats-its-first-argument

If the iterable of `map` changes and yields an object to which the function also refers, every call gets its first state. Yield copies.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/map-repeats-its-first-argument.py) has the steps. The bug breaks P21, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    map gave [0, 0, 0, 0] for [10, 20, 30, 40]

**Likely cause.** Arguments are pickled against the function's objects as they were at the start of `map`. It came with the package's fixes.

**Not fixed.** No fix was tried.
