# Full store refuses to delete many files

**Found by** a model that tested `97928c34`.

**How it showed.** The stores are short of disk. Python's `rm` of a pattern such as `/night/*/lane1/align/sorted/reads.tmp`, with 1,000 matches, deletes nothing and raises "remove what is no longer needed". A flat directory of 1,000 passes. 3 of 3.

**Cause,** as read at that commit. `os/protocol/src/procedures/files.rs:47`: a deletion of over 4,096 parts of paths is `Growth`, and `python/package/tablestack/files.py:41` cuts by 1,000 names and not by parts. Cut batches of removals by `rows_of_paths`.

**Fix.** A transaction that makes no names is also vital if it has at most 1,024 steps, however deep their paths. Smaller batches would have weakened the documented 1,000 names at a time. A heavy vital call is still taken only as memory allows.

**Test.** `a_full_store_takes_only_what_leaves_it_no_fuller`.
