# mount-loses-a-file-moved-away

If another machine moves a file into another directory while you write it through a mount, your save is refused. The bytes stay in the mount's `--scratch`.

**Who found it.** A model that read the journal. The model that mended the mount wrote the script.

**How it showed.** [Its script](../../../checks/known/mount-loses-a-file-moved-away) has the steps. The bug breaks U7 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the moved log has ''

**Likely cause.** Nothing leads from an inode to its name.

**Not fixed.** [A search of the directory](../mount-loses-the-save-of-a-renamed-file.md) has mended renames within it. [The rest](../../mount-one-state.md#what-is-left) needs an index that every rename keeps.
