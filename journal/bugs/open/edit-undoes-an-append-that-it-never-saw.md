# edit-undoes-an-append-that-it-never-saw

While a program such as `tail -f` follows a file on a mount, an edit in place on that machine can undo another machine's append without an error. Edit under a lock.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/edit-undoes-an-append-that-it-never-saw.py) has the steps. The bug breaks U2 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the editor got success, and the cluster has b'one done\ntwo todo\n'

**Likely cause.** The follower moves the file's base version under the writer. It came with the mount's fixes.

**Not fixed.** No fix was tried.
