# Full stores could never start again

**How it showed.** The script `restart-when-full`. Stores that had run at their limit of 2.7 GB needed 5.6 GB to start.

**Cause.** A follower keeps pages packed, and a start unpacked them all.

**Fix.** [Pages are loaded packed, and packed again in a shortage.](../packed-pages.md)

**Test.** [`full_stores_load_their_checkpoints_in_the_memory_in_which_they_ran()`](../../crates/cli/tests/cluster/room.rs) and [`full_stores_run_a_long_log_in_the_memory_in_which_they_ran()`](../../crates/cli/tests/cluster/room.rs).

**Cost.** An entry that touches many packed pages takes longer: up to 10 s were seen, on a busy machine.
