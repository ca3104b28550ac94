# interrupted-restore-cannot-be-repeated

If a backup takes over half of the room, an interrupted restore cannot be repeated. Restore into a new cluster.

**Who found it.** A model that tested the manual's promises.

**How it showed.** [Its script](../../../checks/known/operations/interrupted-restore-cannot-be-repeated.py) has the steps. The bug breaks C34 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the restore cannot be repeated, and `fs ls` says: error: partition 1 is unavailable (a backup is being restored into the cluster; if `tablestack restore` has ended, run it again); see `tablestack status`

**Likely cause.** The repeat demands free room for all blocks, and holders delete nothing of the first try while the cluster is being restored.

**Not fixed.** No fix was tried.
