# transaction-fails-another-threads-write

While one thread writes with Arrow inside an fsspec transaction, another thread's `write_dataset` fails.

**Who found it.** A model that tested the Python package's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/transaction-fails-another-threads-write.py) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the thread without a transaction got Error("a transaction cannot cover this library's threads; write elsewhere without one, and then move that")

**Likely cause.** Arrow's own threads cannot tell for which of the two they act. It came with the package's fixes.

**Not fixed.** No fix was tried.
