# A worker that ran through a restore made every query stale

**How it showed.** `stale-queries-after-restore`: 30 of 30 queries counted 1 file while up to 31 were saved.

**Cause.** The worker brought an epoch of the undone history, and its partition froze one snapshot for all epochs up to that.

**Fix.** It was mended with `forged-epoch`: [a client's stamp moves nothing](../clients-and-the-clock.md), and a client that is ahead asks partition 0 for the epoch.

**Test.** `restores::a_client_that_has_run_through_a_restore_makes_no_query_stale`, and the simulator's planted bug `BelieveClients`.

**Cost.** None beyond that fix's.
