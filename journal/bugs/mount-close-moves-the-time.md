# A `close` moved a file's time

**Found by** a model that tested the mount and had not written it.

**How it showed.** An index that was written after its data, but closed first, was the older, and `make` called it stale.

**Cause.** A version was dated by its commit.

**Fix.** A save [first saves what its process wrote earlier](outrun-file-keeps-its-old-time.md).

**Test.** `mount::standing::a_programs_files_are_dated_in_the_order_of_their_last_writes`.
