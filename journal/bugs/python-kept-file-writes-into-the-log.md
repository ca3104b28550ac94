# What a function wrote to a file that it had kept went into its log

**How it showed.** A function closed descriptor 1, opened a file, which got that number, and kept it in a module. What later tasks wrote to it was in their logs, and not in the file. Nothing raised.

**Cause.** Between two tasks, the interpreter puts the log's pipes back on descriptors 1 and 2, whatever has them.

**Fix.** An interpreter ends with a task that leaves either closed, or with another file.

**Test.** `python/tests/test_isolation.py`: `a_file_that_is_kept_on_the_descriptor_of_the_log_loses_no_later_write`.

**Cost.** Two `fstat` calls for each task. A function that redirects those descriptors and does not put them back costs a new interpreter.
