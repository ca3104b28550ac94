# `--reuse` read a given-up output after a failure

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** A reader failed in the first run. In the mended job its writer wrote elsewhere, and the reader was done with the old file. A fresh run fails.

**Cause.** The earlier run was known only by the reader's own old outputs, and it had none.

**Fix.** [An earlier job's output is a remnant unless a fact shows it to be an input](../remnants.md).

**Test.** `chains::a_reader_that_has_never_succeeded_is_not_given_what_its_writer_gave_up`.
