# `drain_worker` said that a worker could not be told, after it had told it

**Who found it.** A model that tested the core.

**How it showed.** The call failed for a paused worker with "cannot be told", and the worker left when it woke.

**Cause.** The order was saved and waited in the worker's socket. Whether it arrives cannot be known.

**Fix.** Once the call has given the order, its error says that the worker may still leave.

**Test.** `sql::draining::a_paused_worker_leaves_only_if_the_drain_has_said_that_it_may`.
