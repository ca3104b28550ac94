# `fsspec.generic.rsync` was refused

**How it showed.** It raised "Multiple destination backends are not supported".

**Cause.** It compares file systems by identity, and each lookup made a new one.

**Fix.** Lookups share an instance while it is in use. fsspec's own cache would ignore a change of `TABLESTACK_CLUSTER`, and never free a connection.

**Test.** `python/tests/test_exits.py`: `rsync_copies_both_ways_and_follows_the_environment`.
