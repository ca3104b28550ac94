# Only the command kept a removal from dropping a last copy

**Found by** the simulator, in the release check.

**How it showed.** With one replica, an operator that called `SetStoreState` itself lost a volume in 4 of 200 seeds.

**Cause.** Partition 0 removes nodes, and only the owners know their volumes.

**Fix.** From format 13, partition 0 asks every owner about each drain, and refuses the removal until all have done without the holder, unless the call accepts the loss. The simulator's operator now relies on that alone. With three copies, seed 108 of `--bytes --moves` had also been left with one copy by a removal.

**Test.** `removals.rs` in the kernel's scenarios.

**Cost, and what is left.** Small files that all voters lack are in no row, so only the command waits for those.
