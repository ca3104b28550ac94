# Restarts used up a store's open files

**Who found it.** A model that tested the stores.

**How it showed.** A store with 64 partitions and 1,024 open files was restarted again and again. One run ended with:

    the store ended after restart 16, and ends again at the next start: error: cannot open /logs/store/0000000000000003.raftlog: Too many open files (os error 24); raise the limit on open files, then start the store again

**Cause.** Each term adds a segment to each partition, and each partition kept up to 64 open.

**Fix.** All partitions together keep a sixteenth of the limit open, and at most one more each. Beyond that, a partition closes one of its segments when it opens another, and syncs it if need be. A first version forgot the unsynced files, which a killed store writes again at each start, and failed the test.

**Test.** `shortages::the_segments_of_many_terms_do_not_use_up_the_open_files`.

**Cost, and what is left.** Under a low limit, reads of old segments open their files more often.
