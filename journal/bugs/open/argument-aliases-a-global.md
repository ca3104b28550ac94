# argument-aliases-a-global

If a task's argument is also a global of its function, changing one changes the other, unlike in a process pool. Pass a copy.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/argument-aliases-a-global.py) has the steps. The bug breaks P21, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    it gave [0, 0, 0], and a pool gives [1, 2, 3]

**Likely cause.** A function's globals and its arguments share one pickle's objects. It came with the package's fixes.

**Not fixed.** No fix was tried.
