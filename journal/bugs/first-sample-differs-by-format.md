# A partition's first sample could differ by the stores' formats

**How it showed.** Seed 177 of the simulator's new `--raise`: "the replicas' tables differ; please report this", at index 1, and a replica was replaced for nothing. No row was wrong.

**Cause.** Blank tables have a header with the format that their process has agreed to, and the entry that opens a term leaves it alone. A store that has a map starts its replicas in that map's format, and one without in format 12.
So a sample taken before the first real entry differed, if a store had restarted early in a new cluster's life. The simulator had one format for all stores, and could not see that.

**Fix.** A leader takes no sample of blank tables.

**Test.** `replicas_that_begin_in_different_formats_do_not_differ`.
