# A new directory spread onto a partition that was down

**How it showed.** `new-directory-spreads-onto-down-partition`: a job that was submitted during the outage wrote 5,000 files into a new directory. It stopped halfway, and the directory could not be listed.

**Cause.** A directory spread over all work partitions. Its maker does not know which are up, since only the map partition's map says so.

**Fix.** The maker holds a [roll call](../../crates/os/files/src/sharing/spread.rs), and the directory spreads when all have answered.

**Test.** `outages::a_directory_spreads_only_when_every_partition_is_up`.

**Cost.** A directory spreads one round trip later, and not during an outage. One that has more than 65,536 names by then never spreads. Two new partition messages and a table in format 8.
