# A log could not be opened while another process was being started

**How it showed.** `a_log_is_healthy_after_a_power_cut_has_dropped_the_header_of_an_empty_file` failed once in a full run on a loaded machine, with "Failed to lock file". It was never seen in a store.

**Cause.** The log's engine lets go of its lock by closing the file, and gives up at once if it finds it held. Another test of the same binary starts a process, which has a copy of every descriptor until it runs its program.
A store could meet the same: a killed predecessor closes its data folder's lock and its logs' locks one after the other.

**Fix.** Whoever opens a log first waits for that lock. It holds the data folder by then, so no other store can keep it waiting.

**Test.** `a_log_opens_as_soon_as_another_process_has_let_go_of_its_lock`. Without the fix it gets the same error.

**Cost.** None.
