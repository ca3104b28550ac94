# reader-sees-an-append-before-its-place

While two machines appended to one file, a reader on one of them could see that machine's unsaved line ahead of lines that were saved first. If it read on, it got `ESTALE`.

**Who found it.** A model that tested the mount saw that up to 9 of 587 runs of `cat` gave no prefix of the final log.

**Cause.** An append has no place until its save, but Linux copied it into the pages that all users of the file share.

**Tried.** A read first saved the file's appends. One `cat` of 690 then got a mixture, because Linux copies a `write` into the shared page before it tells the mount. That attempt was undone.

**Fix.** A read still saves the appends first, and [appends now bypass Linux's pages](../mount-truncations-and-appends.md). The tests are `unsaved_append` and `busy_logs` in `logs.py`.
