# An export to a mount point without its disk was lost

**Found by** a model that tested `e2210dd9`.

**How it showed.** The job was done, the cluster's copy was freed, and mounting the disk hid the only file.

**Cause.** A prefix that existed passed for a mounted one.

**Fix.** A folder is an outage if `/etc/fstab` lists it or the worker has seen a disk there, and none is there now. For a worker that starts without the disk, the cluster remembers mount points in `/.outside/mounts`. Those count only for an empty folder, since a file server has the same files without a mount. A marker file was rejected: it cannot be written to a read-only prefix, and it vanishes when a user clears the folder. A disk that no worker has ever seen, and that no `/etc/fstab` lists, cannot be missed. The cost is one lookup for each attempt on a mounted disk.

**Test.** `test_a_mount_point_without_its_disk_is_an_outage` in `test_disks.py`. It fails on a build of `e2210dd9`.
