# large-assignments-livelock-a-thin-link

A worker on a thin link loses its leases when it is given many tasks with long arguments at once, and its other programs run again.

**Who found it.** A model that tested `da5e6f05`. `e2210dd9` has it too.

**How it showed.** One worker with 64 slots, behind 10 Mbit/s, was given 400 programs with 100 kB of arguments each. It lost its session every 5 to 15 s, and four unrelated programs took 37 attempts. [Its script](../../../checks/known/stress/large-assignments-livelock-a-thin-link) has the steps, and its control passes. The bug breaks N5 of [the promises](../../../checks/PROMISES.md).

**Likely cause,** from reading. Up to 8 MiB of assignments stand before the answers to heartbeats on one connection. A heartbeat takes the spare connection only if the *sending* side is crowded.

**Not fixed.** No code was tried, and three designs failed on paper.

- To send every overdue renewal on the spare connection would have thousands of workers shake hands with a store just when it is overloaded. Besides, pushes follow a session's last call, so the next burst would come on the spare.
- A lower `ASSIGNMENTS_BYTES` bounds only one entry's push, and the next entries push theirs regardless.
- To let answers pass pushes in the store's outbox leaves what the socket holds, and a frame of 1 MiB.

The leader needs a window for each subscriber's pushes, or a renewal that does not move them.
