# reader-sees-an-append-before-its-place

While two machines append to one file, a reader on one of them can see that machine's unsaved line ahead of lines that are saved first. If it reads on, as `tail -f` or a logger with `a+` does, it gets `ESTALE`. Read on a third machine, or append under a lock.

**Who found it.** A model that tested the mount saw that up to 9 of 587 runs of `cat` gave no prefix of the final log. The model that mended this area wrote the script.

**How it showed.** [Its script](../../../checks/known/reader-sees-an-append-before-its-place) has the steps. The bug breaks U17 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the reader saw 'ours ' of 'theirs ours '

**Cause.** A trace of 12 such runs of 525 showed the same in each: the last line was that machine's own, and was not yet saved. An append has no place until its save, but all who have the file open on one machine share Linux's pages.

**Tried.** A read first saved the file's appends. That mended a forced case, also for a logger that reads its own line. But one `cat` of 690 then got a mixture, with a line twice and another missing, and no error.
The likely cause is that Linux copies a `write` into the shared page before it tells the mount, so an append can come between the mount's answer to a reader and the reader's copy. The attempt was undone, since a mixture is worse than an early line.
It also made each read after an append cost a save.

**Not fixed.** Two other ways were not tried. Readers without Linux's pages could not map the file on older kernels. Pages of their own would need a lookup to know whether a reader or a writer asks.
