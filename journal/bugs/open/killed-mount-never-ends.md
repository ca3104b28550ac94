# killed-mount-never-ends

A mount that gets `kill -9` while programs take locks may never end, and those programs hang. Use `umount -f`.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/killed-mount-never-ends.py) has the steps. One run ended with:

    10 s after kill 1 (4 pauses) the mount has 1 thread waiting for itself, 8 of 8 programs hang, and fusermount3 -u gives 1 fusermount3: failed to unmount … Device or resource busy

**Likely cause.** A thread of the mount waits for a `stat` of the mount's own file, and so keeps `/dev/fuse` open. It came with the mount's fixes.

**Not fixed.** No fix was tried.
