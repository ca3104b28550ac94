# A task sends its path, and returns nothing

**Problem.** Jobs that use files all over a deep tree ran at down to a twentieth of the night's rate, with most slots idle. `bench/jobs` now has five of them.
A path was borrowed a directory at a time, for two hops and three rows each. Only 64 such tasks could wait on a partition, so that delay was also a ceiling.

**Options.** Three were spiked on `4637c3a`, as switches in [one patch](spikes/walks.patch). Each cell has tasks a second and store µs a task, from one run of 100,000 tasks on three stores and 16 partitions.

| | `monorepo` | `telemetry` | `studio` |
| --- | --- | --- | --- |
| before | 3,300, 1,522 | 10,700, 683 | 12,600, 485 |
| `TS_WALK=3`: the walk lends every name | 5,200, 1,107 | 9,700, 666 | 13,100, 510 |
| `TS_WALK=1`: the commit checks at each home | 6,400, 878 | 16,800, 461 | 17,400, 404 |
| `TS_WALK=4`: reader bits | 10,100, 674 | 14,000, 544 | 17,100, 410 |

The spikes ignore expiry, outages and races. **Only reader bits were made right**, so the choice rests on those figures and on one argument: a task that outlasts its bits walks again as it commits, which is the rival's check.

**The choice.** [Walks](../crates/os/files/src/sharing/walks.rs) and [reader bits](../crates/os/files/src/sharing/readers.rs) replace copies, directory read locks, the guess that a reader will consume its file, and the lower bound on deep tasks. They differ from the spike in three ways.

- A home that must serve a writer turns each bit into a shared loan, and recalls that. So revocation needs no rules of its own for outages or fairness.
- The home drives expiry, by serial numbers. The reader need not know where its walks have been, and no clock matters.
- Bits are rows of 64, so there can be any number of partitions.

**Counted** in the kernel's benchmark, with 200,000 tasks, 32 partitions and `HOP_MS=15`. The earlier figures are the spike's control, on files of the same shapes.

| | simulated seconds: before | after | partition messages a task: before | after |
| --- | --- | --- | --- | --- |
| `night` | | 2.4 | 0.8 | 1.0 |
| `telemetry` | 8.6 | 1.2 | 35 | 17.2 |
| `studio` | 7.6 | 3.1 | 17 | 13.9 |
| `monorepo` | | 2.0 | | 18.7 |
| `checkpoints` | | 2.6 | | 12.4 |
| `object-store` | | 3.2 | | 16.7 |
| `foreign-reads` | | 2.4 | | 8.7 |

**Measured** once on three stores, side by side: `tablestack bench --job FILE --workers 300`, with 60,000 tasks. These were development builds, at a load of 110 to 230, so the figures are rough. Every run was verified.

| | tasks a second: before | after | store µs a task: before | after |
| --- | --- | --- | --- | --- |
| `monorepo` | 1,554 | 3,137 | 2,273 | 929 |
| `telemetry` | 6,081 | 9,185 | 1,042 | 729 |
| `studio` | 7,928 | 9,349 | 500 | 374 |
| `foreign-reads` | 8,178 | 8,353 | 551 | 463 |

**The pair is not clean:** only the build without walks had [the beat](beat.md). In three pairs on a night of 150,000 tasks, the build with walks cost more: 423, 568 and 179 µs, against 278, 523 and 130.
The beat may explain that, but nobody has checked.

The target was three times the rate, and no job reached it there. [Release builds on a quiet machine](runs/release-on-one-machine.md#walks-the-steady-pace-and-one-log) later gave 5.3 times for `monorepo`, 3.6 for `telemetry` and 1.4 for `studio`.
Without walks, the other changes of that build had given [1.1 to 1.3 times](sixteen-stores-again.md#on-one-machine). The night cost no more.

**Not measured:** separate machines, and each part of the design alone. **Not built:** gathering a worker's fetches, one message for each home, and planning a start only once.

**What failed.** In the first draft, two of the four places that send a name did not revoke the receiver's bit, and a task committed on a replaced file. The kernel's tests caught that at once.
