# A `close` overwrote another file that had taken the path

**How it showed.** `mount-close-overwrites-after-move.py`: another machine moved a directory away, and saved a new file at the old
path of one that was open. The `close` replaced that.

**Cause.** A rewrite checked only that its path led to something, and an append went after whatever was there. The cluster could
not tell a file's next version from another file.

**Fix.** A node that is written over a file remembers that file's first version (`Node::first_version`), whether a client or a
task writes it. A save, or a change of time, goes on only if the path leads to a version of its own file, and otherwise gives
`ESTALE`.

**Test.** `mount::sharing::an_open_file_never_acts_on_another_that_has_taken_its_path`.

**Cost.** The format: `Mark::Revision`. A file that has replaced another holds 40 more bytes of memory, and other rows none. A
file that another machine renames over an open one counts as another file, so an appender now gets `ESTALE` for that.
