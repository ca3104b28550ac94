# A blob of over 64 MiB could not be mended

**How it showed.** `one-bit-loses-large-step.py`: one step sent 1,100 messages of 64 KiB, and one bit changed on the leader. The scrub never mended it, and after the two healthy stores were drained a message was lost.

**Cause.** Mending fetched a call's whole blob, and a fetch may ask for 64 MiB at most.

**Fix.** [Each value has its own row](damaged-file-takes-its-neighbours.md), and none is larger than a block.

**Test.** `lost_bytes::a_call_with_more_bytes_than_a_fetch_may_bring_is_mended`.

**Cost.** That of the fix above.
