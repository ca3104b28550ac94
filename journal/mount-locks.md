# Locks across mounts

**Problem.** `flock` and `fcntl` succeeded, and excluded nobody on another machine. Two machines that updated one list under `flock` kept 203 to 209 of 400 lines,
and one `SELECT` from a second machine destroyed an SQLite database. The choices rest on reasoning and tests.

| option | verdict |
| --- | --- |
| `ENOLCK` for every lock | safe, but SQLite and HDF5 would stop working on one machine too |
| locks in the file's row | every row would grow, and rows move between partitions |
| a service of its own, with a lease for each mount and file | chosen. A partition without locks pays one look at an empty table every ten ticks |

**A lock alone is not enough.** A mount caches versions and keeps drafts, so taking a lock must show the newest version, and releasing one must save first.
Programs often lock one file to protect others, so both rules cover the holder's other files. FUSE does not say who inherits a lock; the mount reads that from `/proc`.
A wrong guess: that the handle in a mapped page's write names its writer. Linux picks any handle, so on a busy machine an unlock left a counter unsaved.

**Fencing.** A fencing token would have every file transaction ask the lock's partition. A holder's changes instead carry the lease's time of expiry
(`FileOp::Before`), and the cluster's clock never dates an effect before its cause. Leases also count ticks, so that an outage of the stores expires none.

**Shared memory.** SQLite's WAL mode keeps an index in a shared map, which no lock can make coherent between machines. A locked file with such a map belongs
to one machine, and the others get errors.

**Observers** may change nothing, so their shared locks hold no writer back. To refuse those locks would keep them from reading SQLite and HDF5 files.
A save under a write lock is marked instead, and an observer that has held a lock since before that save cannot open it. Listings and deletions are not checked.

**Directories.** Linux never passes a lock on a directory to FUSE, so the mount [finds it in `/proc`](bugs/mount-directory-lock-holds-on-one-machine.md).
