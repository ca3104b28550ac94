# failed-block-saves-half-through-a-stack

If a block raises, and your own `__exit__` closes an fsspec file through an `ExitStack`, half a file replaces the good one. Pass the exception on.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/failed-block-saves-half-through-a-stack.py) has the steps. The bug breaks P28 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after the failed block the file holds b'ha'

**Likely cause.** The nearest `__exit__` that was told of no error decides. It came with the package's fixes.

**Not fixed.** No fix was tried.
