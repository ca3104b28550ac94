# A store that restarted was not read back before its peers were dropped

**Found by** a model that tested `e2210dd9`.

**How it showed.** `fewer-replicas-keep-the-damaged-one` and `fewer-replicas-keep-a-damaged-small-file` lost rows and files. [The first fix](fewer-replicas-keep-damaged-rows.md) left out a store that was down or restarted, and a page that no replica had then blocked every drain. Those two are known from reading.

**Cause.** The command asked for the read-back, and the resize itself waited for nothing.

**Fix.** The leader reports no shrinking partition as ready until each voter that stays has read back, in this configuration and in this run of its store. `Ask::ReadBack` is gone. A replica is behind for that only while the resize waits. [The decision](../safe-means-safe.md) has the options.

**Test.** `resizing::no_voter_leaves_until_each_that_stays_has_read_back_since_its_last_start`, `a_shrinking_that_is_called_off_leaves_nobody_behind_and_the_next_reads_anew`, and the three `replicas::fewer_replicas_keep_no_*`. The first two use what the fix adds, so they cannot be built without it. No test has a page that every replica has lost.

**Cost.** The number is lowered at once, so after a command that has failed the resize goes on waiting.
