# A neighbour's lock gave a reader two versions

**Found by** a model that tested the mount and had not written it.

**How it showed.** A reader without locks got half of one version and half of the next, after a neighbour took a shared lock.

**Cause.** All handles of an entry share Linux's pages, and a lock swapped the version under them all.

**Fix.** The mount notes how far each handle may have read. One that has read replaced bytes gets `ESTALE`, until its process takes a lock.

**Test.** `mount::reading::a_neighbours_lock_gives_no_reader_a_mixture`.
