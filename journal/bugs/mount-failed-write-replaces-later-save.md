# A write whose `close` had failed replaced a later save

**How it showed.** `mount-failed-write-replaces-later-save.py`: a `close` failed while a reader had the file open. New opens
showed the failed draft, and the reader's `close` saved it over what another machine had saved since.

**Cause.** The mount counted handles, and saved whatever was unsaved when the last one went.

**Fix.** Each writer has a handle of its own, and a `close` saves only if that writer has changes. After a failed `close` the
draft no longer stands for its name, and nobody saves it on its own account. Every save, a rewrite too, names the version that it
replaces, so one that timed out cannot land on a later one either.

**Test.** `mount::sharing::a_write_whose_close_has_failed_does_not_come_back`.

**Cost.** A rewrite that loses a race sends its bytes again. One of over 1 MiB makes one more lookup, to keep that rare.
