# An append that was put off was refused after an edit

**Found by** a model that read the code and the journal.

**How it showed.** A program appended and ended during an outage. Another machine edited the file before the retry, and the append was refused.

**Cause.** Any later change but an append counted as having wiped the file.

**Fix.** Only a rewrite does, as on a local disk. A killed program's appends still yield to an edit, which may be its rerun's. So does an append that is in doubt, since an edit drops the signatures that would tell whether it has landed; its bytes are kept.

**Test.** `mount::appending::an_append_that_was_put_off_follows_a_later_edit`.
