# Ctrl-C made a job impossible to resume

**How it showed.** `ctrl-c-makes-job-unresumable`: after Ctrl-C on `producer | tablestack run - --name N`, the whole file was refused as a different one. The job stayed `running` with 256 of its 600 tasks.

**Cause.** The producer died of the same signal, and the submitter pinned the pipe's end as the file's before it had noticed the signal.

**Fix.** `run` blocks the signal, which then stays pending, and the file's end counts only if none is. A flag that a handler sets would not do, since the handler may run after the end has been read.

**Test.** `cli`: `the_death_of_the_producer_is_not_taken_for_the_end_of_the_file`. Without the fix it failed in the eighth of its 20 rounds.

**Cost.** None. A producer that dies alone is [another matter](dead-producer-passes-for-whole.md).
