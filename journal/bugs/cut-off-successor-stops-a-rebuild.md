# A successor that was cut from its peers stopped a rebuild

**Found by** a model that tested `e2210dd9`.

**How it showed.** The file stayed at two copies, though the stores had room and reached everybody.

**Cause.** The owner counted on any successor that was up and not full.

**Fix.** From format 15 on, a holder that has saved nothing of a copy for 10 s reports that it is stuck, and the owner adds another. [The decision](../safe-means-safe.md) has the options.

**Test.** The simulator's `a_rebuild_ends_though_its_first_successor_is_cut_from_its_peers`, and `volume_stripes::a_successor_that_is_stuck_is_replaced_unless_nobody_could_do_better`. It uses what the fix adds, so it cannot be built without it. The script failed before the fix and passes after it.

**Cost.** A volume tries at most sixteen successors of a copy, and eight of a piece.
