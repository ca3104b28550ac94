# lost-blocks-show-late

**Found by** a model that tested the stores, as a lead. Another reproduced it.

**How it showed.** A store that had the only copy of some blocks restarted with an empty folder. For 8.3 s `blocks.lost` was false for them, and `status` exited with 1. [The script](../../../checks/known/operator/lost-blocks-show-late.py) shows it.

**Cause.** A process with another folder takes a holder's place only when the last one has been silent for 7 s. Until then it may report nothing.

**Not fixed.** No code was tried, since two designs failed on paper. To believe the new process sooner would let a second one, started by mistake, call a live holder's blocks lost. To show null while the holder is silent would cover only the last second.
