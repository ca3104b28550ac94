# own-unlock-makes-a-descriptor-stale

After its own change was merged with another machine's, a program on a mount gets `ESTALE` for a read or a seek to the end, until it locks again.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/own-unlock-makes-a-descriptor-stale.py) has the steps. The bug breaks C42, U4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the seek and the read of A's own record gave ('error: Stale file handle', 'error: Stale file handle')

**Likely cause.** The save marks the saver's own descriptor as one that has read an older version. It came with the mount's fixes.

**Not fixed.** No fix was tried.
