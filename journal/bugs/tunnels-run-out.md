# A client beyond the bounds on tunnels gets none

**Still open**, as the known issue `tunnels-run-out`.

**How it showed.** By reading. In its script, 40 observers with one credential are cut from a leader. 32 get a [tunnel](../workers-cut-from-a-leader.md) through the other two stores, and 8 time out.

**Cause.** A store carries [only so many](../../docs/security.md#what-a-connection-can-cost), for each credential and in all.

**Why it is not mended.** Each tunnel takes two descriptors and its buffers, and the store cannot see what it carries. Without a bound, one credential could use up what the workers need during the same cut. With any bound, some client is beyond it.
The client's error says only that the leader is silent. The store that refuses logs `refused a tunnel`.
