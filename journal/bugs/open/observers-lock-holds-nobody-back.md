# observers-lock-holds-nobody-back

An observer's shared lock on a mount stops no writer, so its holder can see files deleted or listings change. Read with a credential that may write.

**Who found it.** A model that read the journal. The model that mended the mount wrote the script.

**How it showed.** [Its script](../../../checks/known/observers-lock-holds-nobody-back) has the steps. The bug breaks U6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    under its lock the reader lists lock

**Likely cause.** An observer may change no row, and a lock is a row.

**Not fixed.** No fix was tried. [A real lock would let an observer stop every writer](../../mount-one-state.md#what-is-left).
