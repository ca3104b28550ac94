# mount-times-miss-some-changes

A task's rename does not move the file's `ctime`, so an incremental `tar` of a mount misses an older file that a task has moved over another. Touch the file.

**Who found it.** A model that read the journal. The model that mended this area wrote the script.

**How it showed.** [Its script](../../../checks/known/python/mount-times-miss-some-changes.py) has the steps. The bug breaks U4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the second archive has ['data/']

**Cause.** A task's move is not dated, which keeps the rows of published files small. The field for that date also says that a user has changed the file, which protects it from `--reuse`.

**Not fixed.** No fix was tried. It needs a second field in the row. A name that comes and goes between two looks also leaves its directory's time alone, but then no listing differs.
