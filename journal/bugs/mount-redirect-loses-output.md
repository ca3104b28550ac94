# The output of `>` was dropped

**How it showed.** `mount-redirect-loses-output.py`: `{ …; echo mine; } > f` exited with 0 and left another machine's version.

**Cause.** The shell closes a copy of the descriptor at once, which saves. Later writes then counted as changes in place, and the
shell ignores the error of its last `close`.

**Fix.** Whatever is written through the handle that emptied the file counts as a rewrite. The draft keeps its bytes for as long
as that handle lasts, since its saved version may be gone by the next save.

**Test.** `mount::sharing::a_writer_that_has_emptied_a_file_replaces_other_versions_until_it_leaves`.

**Cost.** Such a file stays in `--scratch` until its last `close`, and not only until its first save.

## It returned in format 13

**Found by** a model that tested `e2210dd9`.

**How it showed.** A shell opened a file with `>`, another machine saved it, and the shell's `echo` then exited with 0 though its line was dropped.

**Cause.** The conflict was found only at the save, and a shell ignores the error of `close`.

**Fix.** The first write to an empty file looks for another machine's bytes, unless the file was seen in the last 2 ms. It fails with `ESTALE` if they differ. If the other save comes after the shell's last write, only `close` can know. The script's next change then fails, and so does a task.

**Test.** `mount::ordering::a_shell_hears_that_its_redirect_was_overtaken`. It fails with the binary of `e2210dd9`.

**Cost.** One lookup for a file whose first write does not follow its `open` at once.
