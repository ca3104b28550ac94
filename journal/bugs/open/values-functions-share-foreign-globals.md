# values-functions-share-foreign-globals

In a task's value that holds a class of `__main__`, functions that `exec` made, as attrs does, can get each other's globals.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/values-functions-share-foreign-globals.py) has the steps. The bug breaks P20, P21 of [the promises](../../../checks/PROMISES.md). One run ended with:

    attrs gave [2, 2] for [2, 2.5], and exec's functions [2, 2] for [2, 3]

**Likely cause.** Globals are shared by their module's name and file, which such functions lack. It came with the package's fixes.

**Not fixed.** No fix was tried.
