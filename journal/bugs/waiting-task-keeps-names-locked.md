# A task that waited for a partition kept its other inputs locked

**How it showed.** `waiting-task-keeps-names-locked`: tasks read one file that was up and one that was down. `fs mv` of the healthy directory had no answer.

**Cause.** A parked transaction kept every lock request until it ended, and was older than the move.

**Fix.** One that waits for a partition whose stream is stalled [lets go of the rows that have arrived](../../crates/os/files/src/transaction/parked.rs). It is planned again in full before it takes effect, so it sees the move.

**Test.** `outages::a_task_that_waits_for_a_partition_that_is_down_lets_go_of_its_other_inputs`.

**Cost.** While a stream is stalled, the parked transactions are read once a second.

Waits by way of a healthy partition, and intents, were [mended later](indirect-wait-keeps-names-locked.md).
