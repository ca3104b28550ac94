# directory-lock-covers-only-the-mount

Linux grants a `flock` on a mount's directory at once, so holders on two machines can both run until they use the mount. Lock a file.

**Who found it.** A model that read the manual. The model that mended the mount wrote the script.

**How it showed.** [Its script](../../../checks/known/directory-lock-covers-only-the-mount) has the steps. The bug breaks U6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the second holder ran

**Likely cause.** Linux does not ask the mount about such a lock.

**Not fixed.** What the holder does inside the mount is covered. [For the rest, the mount has no request to delay](../../mount-one-state.md#what-is-left).
In Linux's source, `fuse_dir_operations` has no `flock`. The second holder therefore sends only a lookup and an `opendir`, as `ls` does. To delay those would stop every reader of a locked directory, and still miss a program that had opened it earlier.
