# `--reuse` read an output that its writer no longer made

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A task read a file that its job no longer made.

**Cause.** Only input folders were searched for remnants.

**Fix.** The commit refuses an input that came from the job of the task's old outputs, if the task comes after a program.

**Test.** `programs::reuse::remnants::an_output_that_its_writer_has_given_up_is_not_read`.

**Cost.** Some runs that were done now fail, and name the file.
