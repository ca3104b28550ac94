# What the 140 fixes cost

**Question.** Nothing was timed between `e2210dd9` and `58d79661`. Is any guarded row slower?

**Method.** `release` builds took turns three times on a quiet virtual machine of 32 AMD EPYC cores, the old one first. The jobs ran on tmpfs, on the same files, and were verified, with no rerun.
Programs and functions ran on eight of the cores, on the disk, by `bench/programs` and `bench/peer/calls.py`.

| a second | `e2210dd9` | `58d79661` | CPU a task, old | new |
| --- | --- | --- | --- | --- |
| the night of 3M, thousands | 193, 286, 295 | 281, 279, 292 | stores 78, 62, 61 µs | 63, 64, 62 |
| `overwriting` of 500,000, thousands | 130, 130, 130 | 132, 132, 130 | stores 83, 89, 83 µs | 85, 87, 81 |
| `all-to-all` of 200,000, thousands | 74, 64, 69 | 67, 72, 70 | stores 193, 220, 210 µs | 209, 207, 199 |
| `sort` of 4 kB | 2,381, 2,158, 2,215 | 2,038, 2,093, 2,384 | all 2.5, 2.7, 2.6 ms | 2.7, 2.7, 2.4 |
| `sort` of 750 kB | 407, 397, 421 | 430, 428, 423 | all 16.5, 15.4, 15.0 ms | 15.0, 15.5, 15.8 |
| empty functions | 12,369, 11,821, 12,583 | 12,873, 12,820, 12,595 | interpreters 270, 288, 261 µs | 275, 272, 269 |
| a graph of them | 8,153, 7,994, 7,912 | 7,701, 8,235, 7,707 | | |
| a chain of them | 468, 373, 505 | 487, 485, 544 | | |
| results of 1 MB | 507, 442, 489 | 489, 525, 512 | | |
| results of 100 MB | 5.6, 5.0, 5.4 | 5.8, 5.8, 5.6 | | |

**Answer.** No row has lost more than its runs differ. The largest gap is the small `sort`'s median, 6%, where `xargs` beside it made 2,010, 1,770 and 1,968 against 1,920, 1,870 and 1,969.
The old build's first night was the machine's first work, and touched its memory for the first time.

Deadlines, synced inputs and the pickling of globals thus cost nothing that these rows show. Exports, mounts and slow links were not timed.

## After the first work on speed

`e2210dd9` and `b34efa27` took turns likewise on another such machine, which was less steady: `xargs` varied by 16%. The night had 2M tasks.

| a second | `e2210dd9` | `b34efa27` | CPU a task, old | new |
| --- | --- | --- | --- | --- |
| the night, thousands | 201, 245, 249 | 269, 239, 256 | stores 79, 71, 69 µs | 65, 71, 67 |
| `overwriting`, thousands | 130, 129, 130 | 131, 130, 130 | stores 83, 95, 94 µs | 86, 96, 82 |
| `all-to-all`, thousands | 75, 60, 60 | 71, 56, 62 | stores 188, 231, 232 µs | 195, 246, 221 |
| `sort` of 4 kB | 2,410, 2,159, 2,050 | 2,089, 2,012, 1,857 | times `xargs` 1.26, 1.24, 1.16 | 1.27, 1.14, 1.11 |
| `sort` of 750 kB | 409, 367, 347 | 356, 379, 389 | times `xargs` 0.34, 0.37, 0.32 | 0.30, 0.36, 0.37 |
| empty functions | not run | 10,751, 12,449, 10,765 | | |
| a graph; a chain | not run | 5,977, 8,312, 6,029; 467, 399, 506 | | |
| results of 1 MB; of 100 MB | not run | 435, 493, 427; 5.0, 5.1, 4.4 | | |

The small `sort` was slower in each pair, by 7 to 13%, or by 8% of `xargs` in the median. The functions' medians are 4 to 25% below the first table's, but had no control on this machine, and their interpreters were slower by as much. **Both should be timed again.**
