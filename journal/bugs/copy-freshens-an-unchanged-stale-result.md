# A copy of a tree gave the present time to an unchanged, stale result

**Who found it.** A model that tested the fixes, and had not written them.

**How it showed.** `fs get --recursive` or `put` restored one file. Every unchanged file that was newer at the source got the present time, so `make` kept a result whose input had been edited. `--reuse` reran tasks whose inputs had not changed.

**Cause.** [An earlier fix](put-makes-a-new-input-look-old.md) moved unchanged files along with a replaced one, to keep their order.

**Fix.** An unchanged file keeps its time, or takes its source's if that is later. A replaced file gets the present only if no unchanged file is newer at the source.
To give it the present always would bring back [the first bug](put-makes-a-stale-target-look-fresh.md) in plain use: put a tree with a stale result, run `make` in the cluster, and put the tree again.

**Test.** `trees::a_restored_file_neither_moves_nor_overtakes_an_unchanged_one`. `no_copy_makes_a_stale_file_look_fresh` had demanded that an unchanged file move; that file is now a replaced one.

**Cost.** [`restored-input-looks-old`](restored-input-looks-old.md).
