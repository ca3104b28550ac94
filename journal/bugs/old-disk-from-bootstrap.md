# A disk image from before a store's first start lost a saved file

**How it showed.** The script `old-disk-from-bootstrap`. One store came back from a copy of its folder that was made between its bootstrap and its first start. A file that it and one other store had acknowledged was lost for good.

**Cause.** The bootstrap left a token beside each log, which let the replica vote at once. The copy still had the token.

**Fix.** [There is no token.](../founding.md) A bootstrapped folder has a random id, and counts as whole only if the map names it and no replica has an entry.

**Test.** [`a_copy_from_before_the_first_start_does_not_vote()`](../../crates/cli/tests/cluster/bootstrap.rs), and the simulator's `--old-disks`.

**Cost.** A new cluster needs all its stores, where a majority did before. `--bootstrap` writes a receipt beside its file. The map's format changed.
