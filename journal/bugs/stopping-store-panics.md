# A store panicked as it stopped

**How it showed.** In seed 35003 of the histories, a store that was stopping over a full disk logged that its thread `leftovers` had panicked, with "a Tokio 1.x context was found, but it is being shutdown". It could then end by `SIGABRT`, and not with its own exit code.

**Cause.** Some threads wait for a peer on a timer of the sockets' runtime. Such a timer panics when the runtime ends, and a store aborts on any panic.

**Fix.** Once the store has stopped, a thread that panics [stays where it is](../../crates/db/store/src/process.rs) until the process ends.

**Test.** `process::tests::a_thread_that_waits_for_a_peer_does_not_spoil_a_stop`. On real processes the moment is too short to aim at: eight stops beside a frozen peer did not show it.

**Cost.** No panic in a store's last quarter of a second is reported.
