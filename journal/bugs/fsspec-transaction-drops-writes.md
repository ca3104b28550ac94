# An fsspec transaction dropped writes

**How it showed.** `clients/fsspec-transaction-drops-writes.py`: three appends left only the last, and a file that was still open was published
without its end.

**Cause.** fsspec's transaction commits file after file, closed or not. Reading the other inherited methods found more: an inner transaction dropped
the outer one's files; one thread's failure dropped other threads' writes; `cp` went round the transaction; a pickled reader and `cat_ranges` could
mix two versions; and a mapping took keys for patterns and an outage for a missing key.

**Fix.** A transaction belongs to one thread, and saves all its files in one transaction of the cluster's, with the parts of each path in order. An
open file, an inner transaction, or a move or removal of a name that it writes is refused. Readers keep their version, and `get_mapper` gives a
mapping that passes errors on.

**Test.** `python/tests/test_files_together.py`: the three tests of transactions, `committed_by_hand`, `a_reader_never_goes_on_in_another_version`,
`a_mapping_removes`.

**Cost.** A transaction's files wait in memory, or over 5 MiB in temporary files, and are sent at its end. It holds as many files as [one call
may](../../docs/limits.md#what-a-call-may-cost).
