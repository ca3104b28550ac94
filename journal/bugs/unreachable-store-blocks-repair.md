# A store that could not be reached blocked all repair

**How it showed.** `unreachable-store-blocks-repair`: a store joined that could call out, and not be called. It counted as up and was the target of
every move, so a dead store kept all its replicas.

**Cause.** Hearing a store was taken for reaching it.

**Fix.** Only an answer to the roll call counts as life. Such a store is then silent, and the planner gives up its moves.

**Test.** `a_store_that_can_send_but_not_receive_holds_up_no_repair` in `presence.rs` of `crates/testing/replication`.

**Cost.** Protocol: one small message more for each store and roll call. A learner that the map's leader reaches, and its own partition's leader does
not, still waits until that link is mended.
