# A mapped page that could not be kept was lost in silence

**How it showed.** `mount-mapped-write-lost-on-full-scratch.py`: with too small a `--scratch`, a write through Python's `mmap` was
lost, and `close` succeeded.

**Cause.** Linux reports a failed write-back once, here to a `close` that Python ignores. The mount forgot it.

**Fix.** The draft remembers it, and every later `close` and `fsync` of its writers fails with that error, until the file is
emptied or opened anew.

**Test.** `mount::sharing::a_mapped_page_that_cannot_be_kept_fails_every_close`.

**Cost.** None.
