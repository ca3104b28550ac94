# An error that was handled inside a file's block dropped the file

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** In an `ExitStack` that held a file and then `suppress`, a suppressed error dropped the whole file in silence. A generator's own block that had handled the error got `ECANCELED`.

**Cause.** Python still counts the error as being handled while the outer managers end, and `close` went by that.

**Fix.** The nearest `__exit__` decides: if it was told of no error, or its stack has suppressed that, the file is saved. A second `close` never discards a closed file.

**Test.** `python/tests/test_stopping.py`: `an_error_that_is_handled_inside_a_files_block_drops_nothing`.

**What the fix broke.** A model that tested it, and had not written it, found this. An `__exit__` that called `stack.close()` saved half a file. Being told of no error now counts only at the end of a generator's own block. Test: `an_exit_that_passes_no_error_on_saves_no_half_of_a_file`.
