# A file that was moved onto itself on the mount was never saved again

**How it showed.** A file was renamed to its own path while it was open. What was written after that was in no version, though `write` and `close` succeeded.

**Cause.** Linux answers such a rename itself, unless it knows the file by two numbers: if another machine saves it between the two lookups, or has moved its directory away.
The mount then found a file at the target, took it for replaced, and so for deleted. A deleted file's draft is not saved.

**Fix.** The file that is moved is never the one that is replaced.

**Test.** `mount::a_file_that_is_moved_onto_itself_is_still_saved`.

**Cost.** None.
