# `fs put --recursive` saved a file that never existed

**How it showed.** A file of 200 MiB was rewritten with one line during the copy. The cluster got its first 56 MiB, and the exit code was 0.

**Cause.** The end of the reading was taken for the end of the file.

**Fix.** A file whose size or time has changed by then is not saved, and the command fails at its end. `fs put` of one file does not check this.

**Test.** `trees::a_file_that_is_being_rewritten_is_never_saved_as_a_mixture`.
