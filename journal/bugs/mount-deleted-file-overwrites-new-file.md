# A deleted file's descriptor overwrote the new file of that name

**How it showed.** `mount-deleted-file-overwrites-new-file.py`: a file was open, another machine saved it, and this mount deleted
it and made a new one. The old descriptor replaced the new file.

**Cause.** Another machine's version gets an entry of its own. Only the newest entry of a place was moved or removed with its
name.

**Fix.** A place keeps all its entries. A rename or a removal reads, in its transaction, which file it has moved or removed, and
takes along all the entries of that file.

**Test.** `mount::sharing::an_open_file_stays_with_its_file_when_that_is_moved_or_deleted_here`.

**Cost.** None.
