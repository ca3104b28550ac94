# A temporary output was deleted before its reader was spawned

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A temporary output was gone when its readers were spawned.

**Cause.** A function that was not done counted as no reader.

**Fix.** It counts as a reader of everything.

**Test.** `test_temporary.py::test_a_temporary_file_waits_for_a_function_that_may_spawn_its_reader`.

**Cost.** Temporary outputs stay until the job's functions are done. It needs format 13.
