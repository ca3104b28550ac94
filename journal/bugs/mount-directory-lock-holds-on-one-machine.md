# A lock on a directory held on one machine

**How it showed.** Four shells on two mounts counted under `flock DIRECTORY`, and lost updates with no error.

**Cause.** Linux never passes a lock on a directory to FUSE.

**Fix.** A lookup by a process that has a directory open, or whose ancestor has, reads that descriptor's locks in `/proc`. It then takes the lock in the cluster first.
The wait ends at `--timeout`, since a waiting lookup can hold its directory's mutex in Linux, and so close a circle. To refuse all such locks would break programs on one machine.

**Test.** `mount::locking::a_lock_on_a_directory_holds_across_machines`.

**Cost.** Such a lookup reads all the opener's descriptors. On a very busy machine and a test build, a `stat` took 2.2 and 4.5 ms with no directory open, 3.1 and 4.7 ms with one,
and 31 and 38 ms with one and 900 other descriptors.
