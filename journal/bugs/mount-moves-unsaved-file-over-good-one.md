# A file without its save replaced a good one

**How it showed.** In `program > new && mv new file`, the program lost its lock and exited with 0. The rename put the empty `new` in the place of `file`.

**Cause.** A rename waited for saves that were put off, but knew nothing of refused ones.

**Fix.** The mount remembers its last 4,096 refusals. The writer's session gets `EIO` for a rename of that version over another file.

**Test.** `mount::locking::a_file_whose_save_was_refused_replaces_no_other`.

**Cost.** Nothing until a save is refused. The script's other steps, such as `rm input`, still run.
