# fchmod-fails-after-the-directory-moved

`fchmod` of a file that is being written on a mount gives `ESTALE` once another machine has moved its directory.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/fchmod-fails-after-the-directory-moved.py) has the steps. The bug breaks C42, U7 of [the promises](../../../checks/PROMISES.md). One run ended with:

    fchmod and close gave ('error: Stale file handle', None), and the mode is 600

**Likely cause.** The mode is set by the file's path. It came with the mount's fixes.

**Not fixed.** No fix was tried.
