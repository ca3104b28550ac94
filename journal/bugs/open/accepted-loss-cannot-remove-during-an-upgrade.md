# accepted-loss-cannot-remove-during-an-upgrade

While a store of 0.2 leads, the new `node remove --accept-data-loss` cannot remove a holder of a lost block. Finish the upgrade first.

**Who found it.** A model that tested the upgrade, and had not written it.

**How it showed.** [Its script](../../../checks/known/operations/accepted-loss-cannot-remove-during-an-upgrade.py) has the steps. The bug breaks C36, D5 of [the promises](../../../checks/PROMISES.md). One run ended with:

    error: volumes left to move: 1, and nothing is moving; see `tablestack status`; a volume needs another holder with room to go to

**Likely cause.** Only new stores leave such volumes out of what a holder has left to move. It came with the fixes of drains.

**Not fixed.** No fix was tried. The script needs a build of 0.2 in `TABLESTACK12`, and says that it could not run without one.
