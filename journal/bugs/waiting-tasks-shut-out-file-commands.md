# Waiting tasks shut out file commands

**How it showed.** `waiting-tasks-shut-out-file-commands`: while 270,000 tasks waited for a file that was down, a healthy partition refused every file call.

**Cause.** Tasks and calls counted against one bound on parked transactions.

**Fix.** It was mended already: [only the weight of parked calls counts](../../crates/os/files/src/procedures.rs), and tasks have none. Now a stopped job's tasks are [unparked](removed-job-keeps-names-locked.md) too.

**Test.** `outages::waiting_tasks_do_not_count_against_file_commands`.

**Cost.** None.
