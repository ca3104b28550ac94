# A reader saw an append in a wrong place

**Found by** a model that tested `e2210dd9`.

**How it showed.** A reader with `O_RDWR` got a neighbour's long append at an offset where the log has another machine's bytes.

**Cause.** A page was filled with the bytes of a `write` that had not ended, and so had no place.

**Fix.** A page that would need unplaced appends gets `ESTALE`. It cannot wait, since the `write` may need that page's lock.

**Test.** `mount::ordering::no_reader_gets_a_refused_append` forces the same branch. It fails with the binary of `e2210dd9`. The tester's load then had 993 right reads of 993.
