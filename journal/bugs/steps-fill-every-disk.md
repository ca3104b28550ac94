# A mailbox's steps filled every disk

**How it showed.** `steps-fill-every-disk`: a receiver that forwarded messages went on under the reserve until all three stores died.

**Cause.** Every step was a vital call.

**Fix.** It had been mended already: a step is vital only if it sends nothing, and leaves no more than it consumes.

**Test.** `admission::a_full_store_takes_only_what_leaves_it_no_fuller`, among the scenarios of replication.

**Cost.** A receiver that forwards waits until there is room.
