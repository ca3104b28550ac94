# The night on sixteen stores, with the beat and one log

**Question.** On one machine, the disk limits the night. On sixteen stores their processors do, and busy stores have passed leaderships round with no fault.
Do the beat and the single log raise the rate there, and do the leaders stay? Only separate machines can tell. The target is stated for sixteen stores, so no smaller cluster will do.

**Method.** Sixteen stores had 4 cores each. Eight machines of 8 cores ran 2,000 workers, and one more submitted a night of 20M tasks, with the operator's query each second.
The two commits took turns on fresh data. All six digests were equal, and no task ran twice. `verify` was not run, so these are not figures to quote.

| | thousand tasks a second | store µs, first run | p99 wait, s | the operator's query, s | elections |
| --- | --- | --- | --- | --- | --- |
| `8255b81f` | 402, 376, 434 | 82 | 0.75 to 0.92 | 0.76 to 0.82 | 0, 2, 2 |
| `a93c3e07` | 415, 419, 420 | 71 | 0.82 to 0.88 | 0.69 to 0.81 | 0, 0, 0 |

**Answer.** The leaders stay, and a task costs an eighth less, but the rate is within the old runs' spread.

A store's machine was 88% busy. The store itself used 1.8 cores, and the test bed's network tunnel 1.2, for 132 MB/s sent, or 5.0 kB a task.
On one partition, a task took 102 ms from its lease to its start, worked for 111 ms, and took 220 ms from its end to its record.
So 109,000 of the 128,000 slots were leased, mostly to tasks on their way. Fewer bytes on the wire, and a shorter queue before the log, come next.

Two further runs never began. They reused credentials, and the stores rightly refused a second bootstrap.

## On one machine

The same two commits took turns on 32 cores, with `tablestack bench --sample-files 500` and a new seed each time. Every run was verified. The host was noisy in the first old run and the second new one.

| shape | tasks | thousand tasks a second, old | new | median store µs, old | new |
| --- | --- | --- | --- | --- | --- |
| `night` | 6M | 153, 173, 133 | 161, 234, 139 | 74 | 66 |
| `dependent` | 400,000 | 213, 222, 215 | 217, 217, 216 | 54 | 31 |
| `mixed` | 400,000 | 16, 20, 18 | 36, 43, 38 | 620 | 359 |
| `renames` | 400,000 | 149, 188, 179 | 201, 196, 199 | 87 | 78 |
| `hot-directory` | 400,000 | 84, 167, 154 | 183, 154, 181 | 91 | 80 |
| `shuffled` | 400,000 | 98, 110, 111 | 124, 113, 119 | 100 | 90 |
| `foreign-reads` | 300,000 | 78, 92, 86 | 104, 70, 105 | 143 | 124 |
| `monorepo` | 100,000 | 8.2, 10.7, 10.9 | 13.5, 13.6, 15.1 | 1,260 | 958 |
| `telemetry` | 100,000 | 17, 24, 25 | 28, 23, 32 | 625 | 542 |
| `studio` | 100,000 | 26, 31, 32 | 37, 30, 35 | 408 | 359 |
| `bytes` | 4,000 | 0.63, 0.56, 0.47 | 0.70, 0.37, 0.73 | 7,768 | 5,995 |

The night wrote 5.5 kB a task before, and 4.7 afterwards. Neither commit has the walks.
