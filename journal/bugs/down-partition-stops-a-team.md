# Down partition stops a team

**Found by** a model that tested `e2210dd9`.

**How it showed.** Some work partitions lose their majority while a team with `--slots 16` has tasks queued there. The team then starts no task anywhere until they are back. Its new job of 10 empty tasks, which lies on sound partitions of an idle cluster, "waits for room under its team's ceiling" after 45 s, while an admin's takes 0.1 s. 3 of 3.

**Cause,** as read at that commit. `crates/os/jobs/src/allowances.rs:58-64`: a partition that has stopped reporting keeps its allowance, and even one that was granted nothing keeps its place in line for the whole ceiling. Drop a silent partition's place after `STALE_TICKS`, and its allowance once its leases must have ended.

**Fix.** A silent partition loses its place in line, and no partition gets over half of a ceiling while another asks: [Ceilings that follow use](../ceilings-follow-use.md). [What it had been granted stays out of use](open/down-partition-keeps-its-part-of-a-ceiling.md).

**Test.** The scenario `ceilings::a_partition_that_is_down_keeps_only_its_own_part_of_a_ceiling`.
