# empty-result-leaves-the-old-file

An Arrow stream that gets no bytes and is never closed leaves the old file in place, without an error. Close it.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/empty-result-leaves-the-old-file.py) has the steps. The bug breaks P14 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the write succeeded, the file holds b"yesterday's hit\n", and the loss to report is None

**Likely cause.** An empty file that a finalizer closes is taken for a failed write. It came with the package's fixes.

**Not fixed.** No fix was tried.
