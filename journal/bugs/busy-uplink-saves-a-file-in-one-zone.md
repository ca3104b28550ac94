# A writer on a busy uplink saved all copies in its own zone

**Found by** a model that tested `e2210dd9`.

**How it showed.** Every node was up. Six writers filled their zone's uplink, and files were acknowledged with three copies in that zone.

**Cause.** A writer shuns slower holders, and the owner took those back only for a majority or a second host.

**Fix.** From format 15 on the owner takes back each shunned holder that makes the volume safer. Only one that the writer calls down may cost a copy, and never the second zone or host. [The decision](../safe-means-safe.md) has the options.

**Test.** `volume_placement::a_slow_holder_costs_no_copy_zone_or_host_and_one_that_is_down_costs_no_zone`. It uses what the fix adds, so it cannot be built without it. The script failed before the fix and passes after it.

**Cost.** With two zones, large writes wait until partition 0 calls a lost zone silent.
