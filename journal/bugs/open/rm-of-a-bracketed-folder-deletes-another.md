# rm-of-a-bracketed-folder-deletes-another

fsspec's `rm("/runs/s[1]/", recursive=True)` deletes `/runs/s1`, and `mv` and `get` take that folder too. Leave out the last slash.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/rm-of-a-bracketed-folder-deletes-another.py) has the steps. The bug breaks N9 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after rm of /runs/s[1]/ these are left: ['/runs/s[1]/x']

**Likely cause.** The path is expanded as a pattern before it is checked as a name. It came with the package's fixes.

**Not fixed.** No fix was tried.
