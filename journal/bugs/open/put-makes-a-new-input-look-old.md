# put-makes-a-new-input-look-old

`fs put --recursive` keeps a changed file's time, so `make` on a mount can take a result of its old version for fresh. Touch the file.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/put-makes-a-new-input-look-old.py) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the input b'v2' is dated -1.5 s from the result of b'v1'

**Likely cause.** A replaced file gets its source's time, which may lie before the result's. It came with the fix that keeps times.

**Not fixed.** No fix was tried.
