# Making a directory that existed reran a folder's reader

**Who found it.** A model that tested the core and had not written it.

**How it showed.** A client called `makedirs(exist_ok=True)` inside a program's input folder every second. The program had 2 to 9 attempts, though nothing changed.

**Cause.** The step walked to its name as a creator does, which ends each watch on the way, before it saw that the name existed.

**Fix.** It first walks there as a reader, and stops if it finds a directory.

**Test.** `watches::making_a_directory_ends_a_watch_only_if_it_is_new`.

**Cost.** It needs format 13. A new directory whose parent is missing too may wait for one more message.
