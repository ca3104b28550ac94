# A save was held back for seconds, though every partition answered again

**How it showed.** In [the histories](../checks.md#the-histories), a message took 8.8 s after a starved store had lost its leaderships. Later messages to the same mailbox had long been answered.
That run was not repeated, so it is not proven that this was its cause.

**Cause.** A client that gets no epoch from partition 0 in half a second makes an [unsure save](snapshot-of-two-programs-out-of-order.md), and the call stayed unsure through all its tries.
A query that meets such a save has the partition hold the others back for a second. So they got through one or two at a time, each causing the next holds, one for each store that runs queries.

**Fix.** A save that is held back asks for the epoch again, and once it has that, passes the hold. An earlier try may still be on its way, so it cannot take a new id.
It clears one bit of its id, and the partition takes both ids for one call.

**Test.** `an_unsure_save_that_is_held_back_goes_ahead_once_the_map_partition_answers` in the driver, and `a_reassured_save_passes_a_hold_and_is_one_call_with_its_unsure_tries` in `crates/testing/replication`.

**Cost.** Format 9 gives that bit its meaning.
