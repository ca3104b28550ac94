# A write whose `close` had failed replaced a later save

**How it showed.** `mount-failed-write-replaces-later-save.py`: a `close` failed while a reader had the file open. New opens
showed the failed draft, and the reader's `close` saved it over what another machine had saved since.

**Cause.** The mount counted handles, and saved whatever was unsaved when the last one went.

**Fix.** Each writer has a handle of its own, and a `close` saves only if that writer has changes. After a failed `close` the
draft no longer stands for its name, and nobody saves it on its own account. Nor can a save that timed out land on a later one: it
names the version that it replaces. With only that, a rewrite of 500 kB lost to a busy appender for two minutes. So one that has
lost a race, or is over 1 MiB, names its file instead, with a deadline by the cluster's clock (`FileOp::ExpectFile`).

**Test.** `mount::sharing::a_write_whose_close_has_failed_does_not_come_back`, and the kernel's `versions`.
`a_rewrite_does_not_lose_to_a_busy_writer_for_ever` took 96 s without the new step and takes 3 s with it, but asserts no time.

**Cost.** The format: a new step of a transaction. A small rewrite that loses a race sends its bytes twice.
