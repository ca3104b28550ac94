# A cleaned scratch folder shows teams' tasks briefly

**Found by** a model that read the code, and shown by another.

**How it showed.** Two workers share a scratch folder. The first is paused, the folder is emptied, and a team's task starts on the second. The first's program reads that task's input. [The script](../../../checks/known/teams/cleaned-scratch-shows-briefly.py) shows it.

**Cause.** A cover falls off a deleted folder. Each worker ends its uncovered programs before it uses the new folder, and otherwise looks every 100 ms. It cannot end another worker's.

**Not fixed.** No code was tried. Whoever makes the new folder would have to wait for all keepers that covered the old one. A lock for that needs a place that outlives the cleaning, and a holder that neither a pause nor a program can control.
