# The test of a restore asked for `status` too early

**How it showed.** `a_restore_beside_a_store_that_has_joined_since_is_named_and_not_served` failed in 3 runs of 30 on a loaded machine.

**Cause.** The test was wrong. `up` returns when most stores listen. If the later store was the last, `status` reached only restored stores that had never heard of it, and refused, as it [must](../retired-stores.md). The test took that for a broken answer.

**Fix.** While it waits for all partitions to notice, it takes that one refusal for "not yet". What it demands in the end is the same.

**Cost.** None.
