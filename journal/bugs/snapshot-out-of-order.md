# A snapshot had a message without the file that was saved before it

**How it showed.** The script `snapshot-out-of-order`. One thread saved a file, and then sent a message. 22 of 1,029 snapshots showed the message without the file.

**Cause.** Each connection carried its own epoch.

**Fix.** [A client asks partition 0 for the epoch before each save](../clients-and-the-clock.md#saves-in-order), and shares it among its connections.

**Test.** [`no_snapshot_has_a_save_without_the_one_that_another_process_made_before_it()`](../../crates/cli/tests/cluster/sql/order.rs). It is a race, and may be missed; the simulator's planted `SaveWithoutEpoch` is not.

**Cost.** A client's own saves are up to 29% slower. Tasks pay nothing.
