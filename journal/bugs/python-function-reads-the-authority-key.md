# A function could read the authority's key

**How it showed.** `clients/python-function-reads-the-authority-key.py`: after any `credentials issue`, a function read `authority.toml`.

**Cause.** Issuing replaced that file, to add to its list, and a file that is replaced loses its cover. A warm interpreter's covers were never checked
again.

**Fix.** The list has a file of its own, `authority.issued`, so the key's file is written once and stays covered even for what is running. And before
each function the worker looks whether a secret is new or replaced, and then takes a new interpreter.

**Test.** `python/tests/test_isolation.py`: `no_function_reads_a_key_after_a_credential_was_issued`.

**Cost.** A few `stat` calls for each function. The authority's folder has one more file; the list in an older `authority.toml` is still read.
