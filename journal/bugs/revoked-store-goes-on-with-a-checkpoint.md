# A revoked store's checkpoint was still taken

**How it showed.** It was found by reading, and had no script. The holder of a store's file offered a checkpoint, and was then revoked. The store went on waiting for its pages, and would have
installed them. One piece in every 20 s kept that up, and kept other checkpoints of the partition out. A checkpoint on its way *to* a revoked store went on too.

**Cause.** A port ends a connection by dropping what serves it. A transfer is handed to a thread of its own, which the port no longer knew of.

**Fix.** Each step of [a transfer](../../crates/db/store/src/sockets/catch_up/stream.rs), at both ends, lasts only while the other end's credential is valid. And a store asks nothing more on a connection that it had kept open to a revoked one.

**Test.** `revoking_a_store_ends_the_checkpoint_that_it_is_sending` in `roles/peers.rs`.

**Cost.** Each piece of a transfer takes the gate's lock twice.
