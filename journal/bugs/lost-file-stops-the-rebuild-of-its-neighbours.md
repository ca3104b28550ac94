# A lost file stopped the rebuild of its neighbours

**Found by** a model that tested `e2210dd9`.

**How it showed.** A volume had a lost block, and one of its holders died. The sound files' new copy never counted, `node remove` failed, and tasks waited.

**Cause.** A holder reports a loss only once every peer has denied the block, and the dead one could not.

**Fix.** From format 15 on a listing carries what holders that are down had reported as lost, and that stands as their denial.

**Test.** The simulator's `a_lost_block_holds_up_no_rebuild_when_a_holder_that_had_reported_it_dies`. It was not run without the fix: what it asserts is what the script showed to be false.
