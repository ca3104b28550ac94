# A replica thread runs its own links

> This changes [a store's threads](threads-and-connections.md).

**Problem.** In a night paced at 100,000 a second on `977bb65`, the socket threads took 63 of the stores' 150 µs, two thirds of it in the operating system. About half of their writes went to other stores, and the stores made two calls of `futex` for each write.
By count, an entry took 18 wake-ups. A heartbeat also waited for its turn among thousands of clients.

**Choice.** Each replica thread has a runtime with no other thread. Its loop is one task there, and its links are others. An entry then takes 11 wake-ups.
A link that arrives is read by the socket threads until its replica thread has checked its files, so a slow start holds up no other thread's messages.

**Measured** at rest, by samples, with three stores of 8 threads, 64 partitions and 30 workers: 810 ms of CPU a second before, and 690 after. That is one pair, side by side on a busy machine.
At 2,000 tasks a second, a switch in one build gave 394 µs a task without this, and 387 with it, which is within the noise.

**Not built.**

- *Clients' connections on replica threads.* A partition's thread is the limit of a hot job, and one connection also carries blocks and fetches.
- *Entries as slices of their frames, and weighing a call without building it.* All copies on the socket threads were 1.5 µs of the 63, and allocation about 3.
- *Deltas* keep their links on the socket threads, since they are large and nobody waits for them.
