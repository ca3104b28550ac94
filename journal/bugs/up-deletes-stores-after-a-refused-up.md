# `up` deleted stores that it had not made

**How it showed.** `up-deletes-stores-after-a-refused-up`: an `up` with a bad flag left its note. The user founded a cluster there
by hand, and the next `up` deleted its stores and credentials.

**Cause.** The note of an interrupted bootstrap was written before the flags were checked, and was believed for whatever lay
beside it.

**Fix.** The flags come first. The note names its cluster, and credentials of any other are refused. If a store of its own has
ever run, the bootstrap counts as done, and nothing is deleted.

**Test.** `local_files::the_note_of_an_interrupted_bootstrap_stands_for_no_data_and_no_other_cluster`.

**Cost.** The format: `bootstrap.json` and `shape.json` have the cluster's id. Older folders with a `shape.json` still open.
