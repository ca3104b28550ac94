# Holders that nobody could reach counted as copies

**Found by** a model that tested the holders and had not written it.

**How it showed.** New holders behind a firewall fetched the volumes. `node remove` of the old ones exited with 0, and no file could be read.

**Cause.** A holder was up by its own heartbeats.

**Fix.** A holder reports a copy only once a store has reached it at its address. `status` calls it too.

**Test.** `copies::a_copy_that_nobody_can_reach_takes_the_place_of_none`.
