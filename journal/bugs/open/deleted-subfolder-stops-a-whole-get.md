# deleted-subfolder-stops-a-whole-get

`fs get --recursive` copies nothing, and exits with 1, if a subfolder is deleted while it lists the tree. Run it again.

**Who found it.** A model that tested the manual's promises.

**How it showed.** [Its script](../../../checks/known/operations/deleted-subfolder-stops-a-whole-get.py) has the steps. The bug breaks F21 of [the promises](../../../checks/PROMISES.md). One run ended with:

    of 300 untouched files, the copies have [300, 0, 0, 0, 300, 0, 0, 0, 0, 300]

**Likely cause.** The error of one folder's listing ends the whole walk.

**Not fixed.** No fix was tried.
