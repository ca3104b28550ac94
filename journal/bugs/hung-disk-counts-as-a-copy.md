# A hung disk counted as a copy

**Found by** a model that tested `e2210dd9`.

**How it showed.** A holder's disk stopped answering while nothing was written to it. `status` exited with 0, and nothing was rebuilt.

**Cause.** Only changes were timed, and the roll call touched no disk.

**Fix.** Reads are timed too, so the holder falls silent after 15 s. A roll call reads one page around the cache.

**Test.** `a_holder_whose_disk_does_not_answer_reads_answers_no_roll_call_and_falls_silent`. It was not run without the fix: what it asserts is what the script showed to be false.

**Cost.** One read on each holder for each `status`, which fails if that takes over 3 s.
