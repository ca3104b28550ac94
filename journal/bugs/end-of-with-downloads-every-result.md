# The end of `with` loaded every result into memory

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A program read one total of 40 arrays of 20 MB, and kept their futures. The end of `with` died of `MemoryError`.

**Cause.** Before it removes a job, the executor fetches each large result that a future can still give.

**Fix.** Beyond 64 MiB they go into a temporary file. If that fails, the job is kept and the error says why.

**Test.** `test_job_endings.py::test_the_end_of_with_keeps_unread_results_out_of_memory`. It fails with the package and the binary from before the fix.

**Cost.** The bytes are still downloaded, since a result may be read after `with`, and the job must be gone by then.
