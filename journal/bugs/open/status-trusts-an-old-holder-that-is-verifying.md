# status-trusts-an-old-holder-that-is-verifying

During an upgrade, the new `status` exits with 0 while a node of 0.2 is still reading back its disk. Ask 0.2's `status` too before you take the next node down.

**Who found it.** A model that tested the upgrade, and had not written it.

**How it showed.** [Its script](../../../checks/known/operations/status-trusts-an-old-holder-that-is-verifying.py) has the steps. The bug breaks C43, D16 of [the promises](../../../checks/PROMISES.md). One run ended with:

    status exited with 0, and settle with 0; then the copy was still damaged and 0.2's status still said that holder-1 is verifying

**Likely cause.** The roll call, which 0.2 does not know, overwrites the list of holders that are checking. It came with the fixes of `status`.

**Not fixed.** No fix was tried. The script needs a build of 0.2 in `TABLESTACK12`, and says that it could not run without one.
