# The scrub did not read a store's small files

**How it showed.** `scrub-misses-small-files`: one store's `identity` was damaged, and later another's log salt. Neither was noticed until a power cut found both, and the cluster then served nothing.

**Cause.** The scrub read logs, checkpoints and blob logs, and nothing else.

**Fix.** Each pass checks the identity, the map, and each log's salt and note of copies, and writes them again from memory.

**Test.** `damage::the_scrub_mends_the_small_files_without_which_a_start_sets_everything_aside`.

**Cost.** None.
