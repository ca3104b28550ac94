# A neighbour's lock tore an append

**Found by** a model that tested the mount and had not written it.

**How it showed.** While a reader took shared locks, another machine's lines landed inside 11 of 228 lines of 3 MB.

**Cause.** To show the newest version, a lock saved the draft, with half of a running `write`.

**Fix.** The lock waits until that `write` has ended.

**Test.** `mount::appending::a_neighbours_lock_tears_no_append`.
