# A `close` moved a file's time

**Found by** a model that tested the mount and had not written it.

**How it showed.** An index that was written after its data, but closed first, was the older, and `make` called it stale.

**Cause.** A version was dated by its commit.

**Fix.** A save carries the time of the last write.

**Test.** `mount::standing::a_file_is_dated_by_its_last_write`.
