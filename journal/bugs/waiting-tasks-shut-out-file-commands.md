# Tasks that waited for a dead partition shut out file commands

**How it showed.** The script `waiting-tasks-shut-out-file-commands`. 270,000 tasks waited for a file that was down. A healthy partition then refused `fs get` of its own file, also after the job was removed.

**Cause.** Tasks and calls shared one count of what is parked, and a call was refused by it even if it would not park.

**Fix.** Only calls count toward that bound, by their weight, and a lookup is refused only if it has to wait.

**Test.** [`only_so_many_lookups_wait_for_a_silent_partition_and_they_keep_nobody_out()`](../../crates/os/kernel/tests/scenarios/costs.rs). It parks calls; only the script has parked as many tasks.

**Cost.** None.
