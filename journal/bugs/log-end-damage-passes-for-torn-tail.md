# Damage to a log's last batch passed for a torn write

**Found by** a model that read the code and had not written it.

**How it showed.** By reading: a changed byte anywhere in the last batch, even in one of its two directories and after a clean stop, dropped that batch without a word.

**Cause.** Only a later batch shows that a batch was saved.

**Fix.** A batch with one good directory and all its entries is kept. A clean stop writes an empty batch.

**Test.** `damage_to_the_last_batch_passes_for_a_torn_tail_only_within_the_entries_of_an_unsealed_log`.

**Cost, and what is left.** After a crash, damage to the entries of the very last batch still passes for a torn write. Both leave the same bytes, unless each batch waits for a second sync before it is acknowledged.
