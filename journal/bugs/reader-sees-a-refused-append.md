# A reader saw a refused append

**Found by** a model that tested `e2210dd9`.

**How it showed.** `sendfile` and `O_RDWR` gave the bytes of an append that the cluster had refused.

**Cause.** Only direct reads were kept from unplaced appends.

**Fix.** [Pages are too](reader-sees-an-append-in-a-wrong-place.md).

**Test.** `mount::ordering::no_reader_gets_a_refused_append`. It fails with the binary of `e2210dd9`.
