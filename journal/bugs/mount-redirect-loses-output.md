# The output of `>` was dropped

**How it showed.** `mount-redirect-loses-output.py`: `{ …; echo mine; } > f` exited with 0 and left another machine's version.

**Cause.** The shell closes a copy of the descriptor at once, which saves. Later writes then counted as changes in place, and the
shell ignores the error of its last `close`.

**Fix.** Whatever is written through the handle that emptied the file counts as a rewrite. The draft keeps its bytes for as long
as that handle lasts, since its saved version may be gone by the next save.

**Test.** `mount::sharing::a_writer_that_has_emptied_a_file_replaces_other_versions_until_it_leaves`.

**Cost.** Such a file stays in `--scratch` until its last `close`, and not only until its first save.
