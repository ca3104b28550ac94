# Tasks disagreed about the hash of `None`

**Who found it.** A model that tested the Python package.

**How it showed.** Four tasks chose the shards 456, 482, 955 and 947 for the key `("chr1", None)`.

**Cause.** Before Python 3.12, the hash of `None` is its address, and `PYTHONHASHSEED` does not reach it. A process pool that spawns has the same flaw.

**Fix.** An interpreter of those versions replaces the type's hash function as it starts, by one that gives 3.12's number (`hashes.py`). It then files anew the few dicts and sets that had such a key.
Fixed addresses would have weakened every task, and would still differ between builds of Python.

The first version left the old hash if a frozen set had such a key. That was always so: the standard library has one as a constant. Those are now mended in place too.
The old hash stays only without `ctypes`, or if a site's start-up code has made an `OrderedDict` with such a key.

**Test.** `test_clean_start.py`: `interpreters_agree_on_the_hash_of_none`, and `what_was_filed_under_none_before_an_interpreter_began_is_found`.

**Cost.** About 30 ms of CPU time for each new interpreter of Python 3.10 or 3.11.
