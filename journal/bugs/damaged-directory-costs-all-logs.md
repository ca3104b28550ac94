# One damaged byte cost a store the logs of all its partitions

**How it showed.** By reading, and then by changing each byte of a log in turn. A start that met damage in a batch's header or directory gave up all that came before it, or the whole log if that was in the last file.
One such byte on each of two stores would have stopped every partition that they share.

**Cause.** [One log](../one-log.md) serves all partitions, and only a batch's directory says whose entries it has, and what they replace.

**Fix.** A batch [ends with a copy](../../crates/db/store/src/disk/log/batch.rs) of its header and its directory. A start finds that by the log's salt. The scrub moves the log to new files if either copy is bad.
The last batch still needs both, or it counts as torn.

Skipping the bad batch was rejected: a busy store's batch has entries of nearly all its partitions, so nearly all would have had a hole.

**What is left.** A damaged entry still costs its own partition's log. An idle store's batches are so small that one bad sector takes several of them whole, and that still costs all logs.

**Test.** `no_damaged_byte_of_a_batch_costs_a_start_more_than_one_entry`. `a_files_first_batch_may_be_torn_only_if_it_is_the_last` now damages both headers, since one no longer harms.
