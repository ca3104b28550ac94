# observers-lock-holds-nobody-back

An observer's shared lock on a mount stops no writer. Its holder then gets `ENOLCK` for listings and for changed names, and must lock again. Read with a credential that may write.

**Who found it.** A model that read the journal. The model that mended the mount wrote the script.

**How it showed.** [Its script](../../../checks/known/observers-lock-holds-nobody-back) has the steps. The bug breaks U6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    under its lock the reader lists lock

**Likely cause.** An observer may change no row, and a lock is a row.

**The wrong answer is fixed.** The lock service now remembers when each file's write locks last ended (`past_locks`). After a listing, or the lookup of a name that is missing or new, an observer's mount asks whether a writer has had the lock, and fails if so.
That needs format 13. Test: `mount::locking::an_observer_whom_a_writer_has_overtaken_gets_no_changed_names`.

It costs a round trip for each such call under an observer's lock, and up to 8,192 rows a partition. A lock that has outlasted write locks on over 4,096 other files of its partition may count as overtaken.

**Not fixed.** The reader can still be overtaken. To give it the old listing, the stores would have to keep deleted names for a reader of whom they have no row, or make the writer wait.
[That would let an observer stop every writer](../../mount-one-state.md#what-is-left), against promise S3.
