# A write through a memory map reached the next task's input

**Found by** a model that tested the release and had not written it.

**How it showed.** With the scratch on an overlay over tmpfs, five tasks read 0, 1, 2, 3 and 4 from a byte that was 0.

**Cause.** A keeper passes on its copy of an input if the file's times are unchanged, and it trusted overlayfs to date every write. The upper file system decides that, and tmpfs does not.

**Fix.** Copies are passed on only on ext4 and Btrfs.

**Test.** `crates/cli/tests/cluster/programs`: `a_mapped_write_on_an_overlay…`.

**Cost.** On overlayfs, a keeper without namespaces copies a large input for each task.
