# `fs put` saved a file that changed as it was read

**How it showed.** By reading: only `put --recursive` compared a file's size and time before and after. A single file could be saved as a mixture of two versions, with exit code 0.

**Fix.** Both read through `SteadyFile`, as does standard input if it is a regular file. It looks at the open file and not at its name, so a file that is replaced by a rename is still saved, whole, in its old version.

**Test.** `trees.rs`: `a_file_that_is_being_rewritten_is_never_saved_as_a_mixture`.
