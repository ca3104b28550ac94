# Another machine's bytes landed inside one append

**How it showed.** `mount-tears-appended-lines.py`: about 2 in 1,000 appends of up to 5 kB were cut in two by another machine's.

**Cause.** Linux cuts a `write` into requests at the ends of pages, and a neighbour's `close` saved the draft between two of them.

**Fix.** An append that ends with a page counts as unfinished until the next request shows otherwise. A `close` of another handle,
or by another process, leaves it out. `fsync` and a rename need not, since Linux holds the inode's lock for them. Direct I/O was
not used: it still cuts at 1 MiB, and older kernels keep stale pages beside it.

**Test.** `mount::sharing::no_machine_writes_into_the_middle_of_an_append`.

**Cost.** None.
