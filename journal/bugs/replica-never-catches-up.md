# A replica that had been down never caught up

**How it showed.** The script `replica-never-catches-up`. After 45 s down, a replica was sent all live bytes, again and again. `status` exited with 0 meanwhile.

**Cause.** A copy took longer than the leader kept its log, and so began again. `status` asked only whether a replica votes.

**Fix.** [The replica asks for the bytes that it lacks](../catching-up.md), new writes come on top of the rate, and `status` names a replica that is behind.

**Test.** [`a_store_that_was_down_is_sent_only_the_bytes_that_are_new_or_damaged()`](../../crates/cli/tests/cluster/catching_up.rs), [`a_store_catches_up_while_clients_write_far_faster_than_the_catch_up_rate()`](../../crates/cli/tests/cluster/catching_up.rs) and [`status_fails_and_names_a_replica_that_votes_but_is_behind()`](../../crates/cli/tests/cluster/catching_up.rs).

**Cost.** A copy pauses for a round trip after each 32 MiB. The kept log can double up to six times. The stream has a new protocol.
