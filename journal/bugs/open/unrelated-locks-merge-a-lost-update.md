# unrelated-locks-merge-a-lost-update

If programs on two mounts hold locks on different files and change the same bytes of a third, one change is undone without an error. Use the same lock.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/unrelated-locks-merge-a-lost-update.py) has the steps. The bug breaks U2, U18 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the closes gave ['success', 'success'], and the counter went from 5 to b'6'

**Likely cause.** Any exclusive lock lets a change be merged, and nothing compares the locks. It came with the mount's fixes.

**Not fixed.** No fix was tried.
