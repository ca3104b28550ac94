# A small task is done in its worker's own turn

**Problem.** A task of the night cost its worker 35 µs, and hashing and making its bytes was about a tenth of that. The profile led with copies, allocations, the timer wheel and the runtime's list of tasks.
A process holds tens of thousands of sleeping tasks. Each was a spawned future with a timer of its own, which had left the caches when it woke to make its outputs, and it then woke its worker through a channel.

**Choice.** A built-in task is first polled by its worker, as it starts. If its inputs came with it and its outputs are under 8 KiB, it does all its work there. Its finished report then waits in
[the worker's queue](../crates/worker/src/sleepers.rs) until its time is up, by both clocks as before. It keeps its slots, and every byte is still made and hashed.
A task that must wait for anything is spawned as before, in the middle of the same future. So there is no second path for the work itself.

A sleeper has no work left to hold still, so its report may leave while its session is on hold. The partition takes it only if the lease is live.

**Measured** on a night of 600,000 tasks paced at 60,000 a second, with 600 workers in four processes and no operator's query. The runs alternated, on a machine that was shared, at a load of 130 to 160.
The stores' cost shows how much like runs differ there. The build before was an earlier state of the workers' reserve, and both still had the dear handshake.

| µs a task: worker; stores | first pair | second | third |
| --- | --- | --- | --- |
| before | 30.3; 56 | 41.1; 87 | cut off by a time limit |
| after | 25.9; 55 | 31.0; 70 | 26.1; 57 |

**A find.** A tenth of the profile was P-384, which [was thought to be gone](worker-connections.md). The server ranks the groups that a client offers by strength, whatever order it is given. Clients now offer only the cheap one.

**Not built.** A report is still several allocations that are cold when it is encoded; it could be encoded while it is hot. And a worker that wakes for one sleeper still polls its exchange and its channels.
