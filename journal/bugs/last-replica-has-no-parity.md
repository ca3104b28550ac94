# The last replica had no parity for minutes

**Found by** a model that tested `e2210dd9`.

**How it showed.** After `replicas set 1`, one changed bit of a quiet partition's checkpoint kept its store from starting.

**Cause.** Parity was added only when a checkpoint was written, and only once the peers had gone.

**Fix.** A replica that is about to be alone, by a resize or a move, adds parity with each checkpoint. So does the scrub, whose pass the resize waits for.

**Test.** `replicas::the_last_replicas_checkpoint_has_parity_before_the_others_go`. It failed on a build from before the fix.
