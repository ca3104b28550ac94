# get-misses-an-open-local-file

After fsspec's `get` into a local file that is open, such as a `NamedTemporaryFile`, that handle still reads the old bytes. Open the file after the `get`.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/get-misses-an-open-local-file.py) has the steps. The bug breaks C42, P8 of [the promises](../../../checks/PROMISES.md). One run ended with:

    get returned, and the temporary file reads b''

**Likely cause.** `get` renames a new file over its target. It came with the package's fixes.

**Not fixed.** No fix was tried.
