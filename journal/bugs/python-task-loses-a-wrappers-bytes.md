# A task was done, and the file that it left open was empty

**How it showed.** A function wrote to a file in a global, and did not close it. The file was empty. A gzip or zip file that a module kept had no end.

**Cause.** Functions that refer to each other make a cycle of their globals, and the collector closed the raw file before its buffers. Kept files were only flushed, which does not finish a compressor.

**Fix.** Open files and their wrappers are found and held before the function is dropped. After the collection they are flushed. If one has any wrapper but a plain buffer, they are closed from the outside in, and the interpreter ends.
Wrappers in a cycle that the program itself has dropped earlier have [a fix of their own](python-cycle-loses-a-wrappers-bytes.md).

**Test.** `test_exits.py::test_a_task_loses_nothing_that_a_wrapper_holds_back`.
