# locked-write-to-renamed-file-overwrites-a-record

After another machine renames a file that you have open on a mount, your next lock shows its old size, and your write can overwrite that machine's record. Open the file anew before you lock it.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/locked-write-to-renamed-file-overwrites-a-record.py) has the steps. The bug breaks U24, U2, U6, B3 of [the promises](../../../checks/PROMISES.md). One run ended with:

    A got success, and the cluster has b'11113333'

**Likely cause.** The lock does not follow the rename, but the save does, and merges. It came with the mount's fixes.

**Not fixed.** No fix was tried.
