# Any worker could read any task's mail

**How it showed.** It was found by reading, and had no script.

**Cause.** `ReadMail` checked no lease.

**Fix.** A worker shows its session's key, and gets only the mail of its live leases.

**Test.** [`only_the_holder_of_a_live_lease_reads_its_mail()`](../../crates/os/kernel/tests/scenarios/proofs.rs).

**Cost.** The request has a new format.
