# tasks-disagree-about-the-hash-of-none

Before Python 3.12, `hash(None)` differs between tasks, and so does the hash of a tuple that holds `None`. Tasks that split data by such a hash drop or double rows. Use Python 3.12 or later, or `hashlib`.

**Who found it.** A model that tested the Python package.

**How it showed.** [Its script](../../../checks/known/python/tasks-disagree-about-the-hash-of-none.py) has the steps. The bug breaks P32 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the tasks chose the shards [456, 482, 955, 947]

**Likely cause.** Those versions of Python take the object's address for its hash, and `PYTHONHASHSEED` does not reach it.

**Not fixed.** No fix was tried. Fixed addresses would weaken every task, and a patched hash would break the dictionaries that already have that key.
