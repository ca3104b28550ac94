# backup-does-not-fit-its-own-machines

A restore onto holders of unequal size can break off on a full small holder while the large ones have room. Restore onto larger disks.

**Who found it.** A model that tested the manual's promises.

**How it showed.** [Its script](../../../checks/known/operations/backup-does-not-fit-its-own-machines.py) has the steps. The bug breaks C32 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the restore failed, and `fs ls` says: error: partition 1 is unavailable (a backup is being restored into the cluster; if `tablestack restore` has ended, run it again); see `tablestack status`

**Likely cause.** Each volume is placed by the room that the holders had at the start.

**Not fixed.** No fix was tried.
