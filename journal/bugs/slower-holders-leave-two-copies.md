# Slower holders left a file with two copies

**Found by** a model that tested `e2210dd9`.

**How it showed.** Four of six nodes were behind a busy uplink, and files were acknowledged on the other two.

**Cause.** That of [the busy uplink](busy-uplink-saves-a-file-in-one-zone.md).

**Fix.** The same. A writer calls a holder down once it has refused, or has stood still though it was needed: for 1.2 s, or 3 s while links are full.

**Test.** The driver's `a_holder_that_cannot_be_spared_is_left_out_only_once_it_has_refused_or_stood_still_for_long`. It uses what the fix adds, so it cannot be built without it. The script failed before the fix and passes after it.

**Cost.** Where no holder can be spared, a slow one sets the pace of large writes, and a paused one stalls them for about 1.5 s.
