# Readers stopped following a growing file

**Found by** a model that tested the mount and had not written it.

**How it showed.** `tail -f` fell silent after two machines' appends had overlapped, and never showed the output of a script with `> log`. A reader got `ESTALE` for another machine's append if any neighbour had the file open for writing.

**Cause.** An entry followed only if it had no writer, and was no longer than its version. And a write at the end without `O_APPEND` began a new run of appends.

**Fix.** Any clean entry follows. A save that only adds bytes goes on with the run. A reader that has read bytes which have since moved gets `ESTALE`.

**Test.** `mount::reading`: `an_idle_writer_keeps_no_reader_from_following`, `a_reader_follows_appends_that_have_overlapped` and `a_reader_follows_the_output_of_a_redirect`.
