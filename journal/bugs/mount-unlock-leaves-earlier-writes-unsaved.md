# An unlock left earlier writes unsaved

**Found by** a model that tested the mount and had not written it.

**How it showed.** A program wrote a record, and then noted it in an index under a lock. Another machine found the note, and no record.

**Cause.** An unlock saved only the files that were written under the lock.

**Fix.** Each draft names its authors. An unlock saves all drafts of the holder and its descendants, and the locked file last.

**Test.** `mount::inheriting::an_unlock_saves_what_was_written_before_the_lock`.
