# drained-holders-last-copy-is-never-taken

If a holder is drained while it is down, and the other copies of a block rot, its intact copy is not used when it returns. The file stays lost, and the drain succeeds. Run `node undrain` before you erase it.

**Who found it.** A model that tested the fixes of drains, and had not written them.

**How it showed.** [Its script](../../../checks/known/operations/drained-holders-last-copy-is-never-taken.py) has the steps. The bug breaks N9, D5 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the file is still lost and the block is intact on ['holder-2'] ; a drain exits with 0

**Likely cause.** The edit that adds the returning holder's offer also drops it, since that holder is draining. It came with the fixes of drains.

**Not fixed.** No fix was tried.
