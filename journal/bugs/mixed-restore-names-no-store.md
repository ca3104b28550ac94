# After a restore of some folders, `status` names no store

**Still open**, as the known issue `mixed-restore-names-no-store`.

**How it showed.** In the script `some_folders`. Three of six initial stores went back to a backup. Nothing was served, as promised, and `status` said why. But it named none of "the stores that may be to blame".

**Cause.** It names those that have joined since the bootstrap, or have taken over from a restored one. A partition that finds a gap passes the news on as a gap, so afterwards all look alike, and no replica reports how old it was at its start.

**Why it is not mended.** No fix was built. Replicas would have to remember and report who found which gap. The remedy, to restore all folders again, needs no name.
