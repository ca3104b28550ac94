# Two copies of a volume stayed on one machine

**Who found it.** A model that tested holders.

**How it showed.** Three machines each had a store and a holder. Six of six files that were written while one restarted kept two copies on one machine, and `status` exited with 0.

**Cause.** A volume was settled once it had as many hosts as a majority of its copies.

**Fix.** From format 13 on it wants a host for each copy, as far as the cluster has hosts. The raise has every volume looked at again.
If a host is in two zones, the greedy choice of the safest copies could miss the set with three hosts, and the volume would never settle. So that choice now tries each holder as the first.

**Test.** The kernel's `a_volume_with_two_copies_on_one_machine_spreads_when_the_third_machine_returns`.

**Cost.** `status` exits with 1 while the only further host is dead or full, as it does for a second zone. Removing that host's nodes ends this.
