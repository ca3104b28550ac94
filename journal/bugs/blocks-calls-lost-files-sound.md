# `blocks` called lost files sound

**Found by** a model that tested `e2210dd9`.

**How it showed.** Of 390 unreadable files in one volume, 134 had `lost = false`.

**Cause.** A holding kept only 256 lost offsets.

**Fix.** From format 15 on it keeps the rest in a sorted list, which a tick does not walk.

**Test.** `volume_stripes::every_lost_block_is_known_and_a_dead_holders_report_stands_as_its_denial`. It uses what the fix adds, so it cannot be built without it. The script failed before the fix and passes after it.

**Cost.** Four bytes for each lost block and copy.
