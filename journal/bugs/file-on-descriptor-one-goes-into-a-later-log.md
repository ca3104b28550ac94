# What a function wrote to a file went into its log

**How it showed.** A function closed its standard output and opened a file, which so got descriptor 1. It kept that file in a module. What later tasks wrote to the file was in their logs and not in the file, and they were done.

**Cause.** After each task the interpreter [puts the log's pipes](function-log-lacks-raw-output.md) on descriptors 1 and 2, whatever is there.

**Fix.** It first looks. If it finds a file of the task's, it leaves that alone and ends with the task. A descriptor that is closed, or was redirected to the other stream or to `/dev/null`, is put back as before.

**Test.** `python/tests/test_isolation.py`: `a_file_that_is_kept_on_the_descriptor_of_a_stream…`. `a_task_that_closes_silences_or_joins_its_streams…` guards the exceptions.

**Cost.** Four system calls for each task. A function that redirects descriptor 1 or 2 to a file, and does not undo that, costs a new interpreter.
