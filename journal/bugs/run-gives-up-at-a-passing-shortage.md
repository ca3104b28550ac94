# `run` gave up at a shortage of memory that passed by itself

**Cause.** The driver repeats a call that finds no room only until the client's timeout, 30 s by default. The job then stayed half submitted.

**Fix.** `run` waits for workers without a limit, and now waits for room in the same way, with a warning each minute.
`submit` still gives up, and so does a `run` whose job cannot even be opened.

**Test.** `submitting::run_outlasts_a_shortage_of_memory`.
