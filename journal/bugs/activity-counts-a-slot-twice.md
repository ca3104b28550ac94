# The dashboard showed 7 busy slots of 4

**Cause.** Each partition counted its busy slots at its first tick after a second's end. Ticks differ between partitions, so a worker that moved in between was counted twice.

**Fix.** A partition counts before it applies the first entry of a new second. No effect is dated before its cause, so these counts are one consistent cut. This costs a division for each entry, and nothing for each task.

**Test.** `activity` among the kernel's scenarios.
