# A file that another machine had renamed lost its save

**Found by** a model that read the code and the journal.

**How it showed.** After `mv log log.1` on another machine, a logger's next lines were refused, and stayed only in the scratch folder.

**Cause.** A save looked for its file under one name.

**Fix.** A save that misses its file lists the directory, and goes on under the name that has the file's first version. A file that has left its directory still cannot be found, since nothing leads from an inode to its name. That save is refused, its bytes are kept, and its script is stopped.

**Test.** `mount::appending::an_append_follows_a_log_that_another_machine_has_rotated`.

**Cost.** A listing before each refusal for a missing name.
