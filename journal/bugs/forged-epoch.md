# One read with a forged epoch spoiled all queries

**How it showed.** The script `forged-epoch`. After one read from a worker's credential, stamped with the last epoch, SQL counted 1 file of 4. Then every query failed, also after a restart.

**Cause.** A store believed any peer's stamp.

**Fix.** [Only stores move the epoch and the clock.](../clients-and-the-clock.md#whom-to-believe) A call whose stamp is ahead is refused, and its client tries again.

**Test.** [`no_credential_but_a_stores_moves_the_clock_or_the_epoch()`](../../crates/cli/tests/cluster/roles/matrix.rs).

**Cost.** An honest call can be refused until its leader has heard of its stamp, for at most half a second. The protocol has a new refusal.
