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
