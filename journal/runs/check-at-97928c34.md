# The recorded check at `97928c34`

A model that wrote none of the code ran this, before the fixes of format 15. Its load scripts are not in the repository.

The record has 11 clusters, 207 faults, 1,060,052 calls and 8,717,500 verified night tasks. No acknowledged task, message or file was lost, and no answer was wrong.
*Held* covers a promise's main clause, and not each of its cases. Each find has a file in [the bugs](../bugs). They came from aimed trials, and their triggers are not in the recorded load.

## Broken by a new find

| ids | by |
| --- | --- |
| M7 | `get-outlasts-its-timeout`. 26 other commands gave up in time |
| M11, J9 | `removed-job-goes-on-after-an-outage`. J9 held wherever `job cancel` itself exited with 0 |
| D3, D21 | `full-store-refuses-to-delete-many-files`, `full-store-refuses-to-cancel-futures`. Other deletions, steering, reads and queries worked |
| J54 | `ended-job-waits-for-room` |
| M5 | `half-empty-mailbox-refuses-steps`: it pushes back when it is not full. It lost nothing |

## Held in the tester's own record

| ids | check, and how many things it judged |
| --- | --- |
| B3, F1, F26 | `bytes` 2,732 |
| J9 | `cancel` 226 |
| B5, B11 | `capacity` 700 |
| F26 | `copy-outlives-source` 14,225 |
| B4, J1, J105, J110, J121 | `effects-once` 621 |
| B3, F2, F17, F25, M4 | `file-ok` 15,382 |
| B3, F2, F17, F25, M4 | `file-refused` 128 |
| B3, F2, F17, F25, M4 | `file-unavailable` 430 |
| B3, F2, F17, F25, M4 | `file-unknown` 198 |
| B2, B12 | `fresh-look` 143,063 |
| B7, M13, M17 | `hasty-order` 2,068,924 |
| F2 | `no-false-refusal` 16,138 |
| B2, B13 | `none-lost` 2,048 |
| M2 | `one-step` 82,933 |
| B7, B8, B9, M1, M3 | `order-once` 1,059,958 |
| F3 | `read-error` 8 |
| C1 | `recovers` 90 |
| B12, F18 | `register` 44,101 |
| M2, M4 | `seen-step-won` 142,922 |
| B2, M4 | `send-ok` 175,736 |
| B2, M4 | `send-refused` 697 |
| B2, M4 | `send-unavailable` 2,688 |
| B2, M4 | `send-unknown` 335 |
| B10, Q2, Q17, J1 | `snapshot` 700 |
| B1, B15, N4, J2, J24 | every night passed `verify --allow-reruns`, with one file in 200 read back |
| J3, J10, J38, J57 | racing functions that move money between files kept its sum in every snapshot, through pauses, cancellations and retries |
| D2, D8, D20, D35 | all checks above, in the runs with full disks, eviction, and failing opens, reads, syncs, renames and `fallocate` |
| N2, N3, D13, D25 | all checks above, with empty, old and torn disks, and harmed holders |

## Held in `checks/histories`

Every check that had something to judge held. Beyond the ids above, those give B6 (3 times, the slowest in 5.0 s), C7, C8, C10, C22, D1, D9, F4 to F9, J4 to J7, J11 to J14, M6, N1, P1, P2, P5, P9, Q1, Q3, Q4, Q7, Q14, Q15, S1, S2 and U1 to U3.

## Held in single trials

| ids | by |
| --- | --- |
| Q10, Q3 | the trial `lookups`: about 8,000 filters and projections of 24 views equalled the scan in one snapshot, under steering and stalls. No lie was planted for it |
| M9, M12, M16, M21, M22 | the trial `mailboxes` |
| M10, F11, J8 | the trial `patience`: stalls of all stores of 3 s, and sources and readers that rest for 50 s |
| M23, J55 | the trial `full`; M23 only for the step |
| M8, N12, N13, N15, N16, J18, J19, J48, J52, J112, J122, F10, F20, F24, Q9, Q18, Q20, M14 | the trial `looks`, one look each |

## Undecided

J46: 5 of 42 stalls of 3.95 to 4.11 s reran a program, and none of 84 of 3.5 to 3.64 s. The machine's load was near 100, so the control is not far enough inside.

## Not judged

All other ids. The known bugs' own scripts were not run. Their kinds of request and fault were in the load only as unanswered sends, timed-out writes, outages of partitions, restarts beside a dead store, full stores and changes of replicas.
No run had wrong clocks, retired stores that boot alone, S3, teams or an unsafe recovery.

## The runs

| run | what | calls | night tasks | faults |
| --- | --- | --- | --- | --- |
| `a0` | 3 stores; the first trial | 11,113 | 45,000 | 2 |
| `disk1` | 3 stores on small disks that are filled | 71,298 | 150,000 | 13 |
| `mem1` | 5 stores with 300M, evicting; 7 holders | 93,665 | 585,000 | 31 |
| `mem2` | 5 stores with 600M; 7 holders; `replicas set`; failing system calls | 101,446 | 1,170,000 | 34 |
| `sick1` | 3 stores; failing system calls, on one store or all | 148,567 | 142,500 | 13 |
| `fast1` | 3 stores; 20,000 night tasks a second offered | 71,100 | 2,400,000 | 14 |
| `any1` | 5 stores; 7 holders; `replicas set` to numbers drawn from 1 to 5 | 114,337 | 360,000 | 35 |
| `disk2` | 5 stores with 400M, on small disks; `replicas set` | 101,425 | 825,000 | 26 |
| `h1`, `h2` | `checks/histories`: `mixed`, `evicted`, `pairs`, with their own clients and judge | 347,101 | 3,040,000 | 39 |

`judge.py --lies` caught all 10 of its lies. The scenario `five` was stopped unjudged, because its disk image took this tester past its 12 GB of memory.
`no-false-refusal` first complained in `disk1` of "too little free disk" while a disk was filled. That was the judge's mistake, and the record was judged again.

## Leads

- Seen: ENOMEM on reads of a checkpoint is logged as "pages are damaged" (`db/store/src/disk/packs/writer.rs`, `copy`), and panics a query's thread. Nothing was set aside or lost.
- Seen: while a store is short of room, steps are refused with "mailbox ... is full", though it holds a few messages.
- Seen once: under repeated kills of all stores, `mail receive` and a tree command gave up at `--timeout 8`. Restarts took up to 5.9 s on this machine, so it is likely the load.
- Seen: `fs mkdir -p` of a directory that exists is refused by a full store.
- Read: Python's reads, and functions that read a large input, use the lookup of `get-outlasts-its-timeout`, so they may hold slots for many timeouts (J26).
- Read: `ReleaseValues` is refused by a full store, though it only frees room.
- Not tried: if the outage passes to partition 0, a removed job may run on for its whole length.
