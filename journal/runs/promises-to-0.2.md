# The promises and their verdicts, up to 0.2

[The present list](../../checks/PROMISES.md) has more promises, and corrects these verdicts: C20, N6 and J24 did not hold.

What the customer's brief and the documents promise, listed by somebody who wrote none of the code. Speed is left out.
The ids are stable: add rows, and never renumber or weaken one. A broken promise is a bug, also where it is a known issue.
Repeat the check after each batch of changes, with `scripts/check`, and add the run to [the journal](../checks.md#the-histories).

| commit | promises | held | broken | not shown |
| --- | --- | --- | --- | --- |
| `7d4ea00` | 101 | 18 | 78 | 5 |
| `99d0c23` | 119 | 87 | 31 | 1 |
| `6272ffa` | 122 | 101 | 21 | 0 |
| `abacf7c` | 122 | 98 | 23 | 1 |
| `252a270` | 140 | 113 | 27 | 0 |
| `09196b0` | 140 | 114 | 25 | 1 |
| `fe4a60e` | 140 | 116 | 24 | 0 |
| `0302caf` | 140 | 113 | 27 | 0 |
| `f42e708` | 140 | 113 | 27 | 0 |
| 0.2 | 205 | 158 | 18 | 29 |

[The check for 0.2](../runs/release-check.md) ran a release build of `2ebd6b4a` on one busy machine, mostly at 4,000 to 5,000 tasks a second, and parts of it again on `6c3efe7e` and, after the last fixes, on `85cb55ab`.
It names the scenarios that did not run. A promise counts as broken if a check saw it so, or if a known issue breaks it.
*Held* says only that its check ran, and that no check saw it broken: aimed attacks have found [bugs](../bugs) that the checks had missed, and some of those lost data.
*Partly* and *unchecked* count as not shown.

- A *source* is a page of `docs/`. A *check* is one of [the histories'](../../checks/histories/README.md); bootstrap, holders, retired, rot, rebuild, five, full, twins, restored, forced and mixed are scenarios of theirs.
  A *script* is a test in this folder, by a part of its name. [The guarantees](../../docs/guarantees.md) name further scripts, trials and tests for the same promises.
- Other names are bugs. Each is a [known issue](../../README.md#known-issues), or has [its file in the journal](../bugs).
- A check that names several ids can fail for some of them only. The table says which.
- † (11 promises): its check failed only in bootstrap or retired, as a result of the history that is lost there (`old-disk-from-bootstrap`, `retired-stores`). It held in every other scenario.

## The list

### The brief

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| B1 | An acknowledged task submission survives the crash of any minority of its partition's replicas. | brief | `task-saved`, `program-done`, `night` | **BROKEN**: `task-saved` in bootstrap; `old-disk-from-bootstrap` | **BROKEN**: `retired-stores-revive` |
| B2 | An acknowledged message survives the same. | brief | `mail-saved` | **BROKEN**: `mail-saved` in bootstrap and retired; `running-client-writes-to-removed-stores` | **BROKEN**: `retired-stores-revive` |
| B3 | An acknowledged file write survives the same. | brief | `register`, `large-file`, `fsspec-append` | **BROKEN**: `register` in bootstrap and retired; `old-disk-from-bootstrap`, `retired-stores`. Also `rebuild-deletes-last-good-copy`, `lost-tape-counts-as-healed` | **BROKEN**: `retired-stores-revive` |
| B4 | Each task's result is recorded at most once. | brief | `result-once`, `program-once`, `night` | held | held |
| B5 | At most one worker holds a live lease on a task. | brief | `leases`, `one-run` | **BROKEN**: `one-run` after `cut_then_pause`: two workers run it, though it has one row in `leases`; `task-in-two-places` | held |
| B6 | A dead worker's tasks are reassigned within 10 seconds. | brief | `reassign` | **BROKEN**: `reassign`: 20 s while the leader limps; `slow-reassignment`. Also `suspects-run-one-at-a-time`, `idle-worker-stays-at-dead-partition` | **BROKEN**: `fifth-death-delays-tasks` |
| B7 | Messages from one sender to one receiver arrive in send order. | brief | `mail-order`, `night` | **BROKEN** † | held |
| B8 | Each message is consumed exactly once. | brief | `mail-once`, `step-atomic`, `money`, `printed-once` | **BROKEN** † | held |
| B9 | A message is consumed atomically with the receiver's state update. | brief | `step-atomic`, `money` | **BROKEN** † | held |
| B10 | Every query sees a serializable snapshot. | brief | `snapshot-stale`, `snapshot-torn`, `long-fork`, `snapshot-causal`, `client-order` | **BROKEN**: `client-order`; `snapshot-out-of-order` | held |
| B11 | Worker capacity always matches assigned tasks. | brief | `capacity` | held | held |
| B12 | A partition cut off from its majority refuses writes and fresh reads, rather than serving stale or divergent data. | brief | `look`, `register`, `snapshot-stale`, `minority` | **BROKEN**: `look`, `register` and `snapshot-stale` in bootstrap and retired; `old-disk-from-bootstrap`, `retired-stores`. `minority` itself held. Also `store-runs-twice` | **BROKEN**: `retired-stores-revive` |
| B13 | When a leader dies mid-burst, tasks leased to dead workers and acknowledged messages neither vanish nor run twice. | brief | `mail-saved`, `mail-once`, `reassign`, `task-saved` | **BROKEN** † | held |
| B14 | One slow or failed replica does not stall everything behind it. | brief | `writes-go-on`, `others-go-on` | held | **BROKEN**: `new-name-in-root-needs-first-partition` |
| B15 | No row is lost or duplicated: a night's results are right. | brief | `night` | **BROKEN**: rows are lost in bootstrap and retired; `old-disk-from-bootstrap`, `retired-stores`. Every night that ran, in the other scenarios, was verified | held |

### The night's additions

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| N1 | What is acknowledged survives a power cut of all replicas. | night | `mail-saved`, `register`, `task-saved` | held | held |
| N2 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | night | `stays-up`, `no-error` | **BROKEN**: every check of saved data, in bootstrap and retired; `old-disk-from-bootstrap`, `retired-stores` | **BROKEN**: `retired-stores-revive` |
| N3 | A node that comes back with an old or empty disk catches up before it votes or answers. | night | `mail-saved`, `look`, `register`, `catch-up-first` | **BROKEN**: `mail-saved` in bootstrap, and `catch-up-first`; `old-disk-from-bootstrap`, `replica-never-catches-up` | **BROKEN**: `retired-stores-revive` |
| N4 | No task starts before what it waits for has finished, or holds its slots for less than `sleep_ms`; no worker is over its slots. | night | `night` | held (by `verify`) | held |
| N5 | With no fault of its worker and no race, every task has one attempt. | night, guarantees | `no-rerun` | held | **BROKEN**: `slow-disks-rerun-tasks`; the check held |
| N6 | With one store slow, starved of CPU or stuttering, no task runs again and every query is answered. | night's targets | `queries-go-on`, `no-rerun` | **BROKEN**: at full load on separate machines (seen without a script). Here `starve` and `limp` did no harm, up to 25,000 tasks a second | held |

### Jobs and tasks

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| J1 | A task's result, mail, files and renames take effect together, once or not at all. | jobs | `result-once`, `program-once`, `night` | **BROKEN**: `python-forked-effects-lost-or-doubled`; the check held | held |
| J2 | A task that starts after another sees all its files and renames, transitively. | jobs | `program-once`, `night` | held | held |
| J3 | Unordered tasks that touch the same names behave as if one had come first; one whose input is replaced runs again. | jobs, python | `task-serial` | held | held |
| J4 | The same file under the same name resumes a submission; another file is refused. | jobs | `resubmit` | **BROKEN**: `ctrl-c-makes-job-unresumable` | held |
| J5 | An invalid job ends `invalid`, and never hangs. | jobs | `invalid` | held | held |
| J6 | A failed task has no effects, and skips just what waits for it. | jobs | `retry` | **BROKEN**: `python-failed-task-has-effects`; the check held | held |
| J7 | Losing a worker uses no retry; a task fails by it only when 6 workers have died under it. | jobs | `task-saved`, `program-done`; script `at_the_sixth` | held (not the count of 6) | held |
| J8 | No task is rerun when only a leader dies, or when stores stall for up to 10 s. | guarantees | `no-rerun` | held (not a stall of all stores) | **BROKEN**: `slow-disks-rerun-tasks` |
| J9 | Once a cancellation has returned, no task starts or takes effect, and what runs is stopped. | guarantees, sql | `cancel` | **BROKEN**: `stopped-keeper-outlives-cancel` | held |
| J10 | A retry runs only what failed or was skipped. | guarantees | `retry` | **BROKEN** † | held |
| J11 | `job rm` leaves the job's files. | commands | `cancel`, `retry` | held | held |
| J12 | A program's outputs, log and result appear together and once; a failed attempt leaves no output. | jobs | `program-once` | held | held |
| J13 | A program's whole tree ends before its task is given to another worker, also if its worker is cut off, paused or killed. | jobs, architecture | `one-run` | **BROKEN**: `one-run`; `task-in-two-places` | held |
| J14 | Retries are spent only when the task itself fails. | jobs | `program-done` | **BROKEN**: `program-done` after `broken_worker`; `broken-worker` | held |
| J15 | Among ready tasks a higher priority starts first: exactly within a partition, by best effort across them. | jobs | `priority` | **BROKEN**: `priority`. Also `wide-task-with-input-starves` | held |
| J16 | Narrow tasks never starve a wide one, and no slot idles beside a ready task that fits it. | jobs, guarantees | `wide` | **BROKEN**: `wide-task-starved-by-other-job`, `wide-task-waits-behind-long-task`, `too-wide-tasks-stop-all-jobs` | held |
| J17 | Any list may have a million entries, a line 254 MiB, and a task any number of effects; that costs only time. | jobs, limits | script `long_lists`, `fan_out` | **BROKEN**: `giant-page`, `fan-out-blocks-stream`, `runaway-task`. Also `large-orders-never-arrive`, `longest-line-hangs-job` | held |
| J18 | A program gets a fresh folder, and is killed at its `timeout_s`. | jobs | script `stops_its_keeper` | **BROKEN**: `stopped-keeper-outlives-cancel` | held |
| J19 | A drained worker takes no more tasks; one that is stopped gives its tasks back. | sql, deploying | script `a_drained_worker` | **BROKEN**: `drained-worker-takes-tasks` | held |
| J20 | A Snakemake workflow never hears of a lost worker, and waits for the stores. | snakemake | script `a_snakemake_workflow` | **BROKEN**: `snakemake-quits-and-leaves-rule-running` | held |
| J21 | A wrong task fails though all other workers are busy. | jobs | script `a_crowd_of_wrong_tasks` | not listed | held |
| J22 | A worker that is cut from a leader, and reaches one of its followers, keeps its tasks. | guarantees | script `keeps_its_lease` | not listed | held |
| J23 | A runaway task fails alone, within the stores' memory. | guarantees, limits | script `runaway` | not listed | held |
| J24 | A submission is acknowledged only when every line is saved. | jobs | `night`, `resubmit` | not listed | held; a bare pipe is [a stated limit](../../docs/jobs.md#submitting) |
| J25 | A task does not fail for a neighbour that kills its workers. | jobs | script `at_the_sixth` | not listed | held |
| J26 | A task whose files wait for a partition that is down holds no slot, and takes effect once that is back. | operations | script `holds_no_slot` | not listed | **BROKEN**: `first-readers-of-an-outage-hold-slots` |

### Files and mail

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| F1 | A file is whole or absent. | files-and-mail | `register` | **BROKEN**: `fsspec-failed-block-saves-half-file`, `upload-across-forcing-is-acknowledged`; the check held | held |
| F2 | Each change to names is atomic and takes effect once; a refused one changes nothing. | files-and-mail | `register`, `rename` | **BROKEN** † | held |
| F3 | A read gives the bytes that the file had when it was opened, or says that it was deleted or replaced. | files-and-mail | `register`, `large-file`, `late-read`, `patience` | **BROKEN**: `patience`: a replaced file is called an outage; `deleted-file-reads-as-outage`. No wrong byte was read | held |
| F4 | A file that is moved stays readable for whoever has it open. | files-and-mail | `large-file` | held | held |
| F5 | Moves that race never make a loop or lose a tree. | files-and-mail | `no-loop` | held | held |
| F6 | A listing is fresh, and has each name that was there throughout once. | files-and-mail | `rename` | **BROKEN**: `listing-ends-early-without-error` | held |
| F7 | An exclusive creation has one winner across machines. | guarantees | `exclusive` | **BROKEN**: `fsspec-appends-are-lost` | held |
| F8 | Of an `rmdir` and a new name in that directory, exactly one succeeds. | files-and-mail | `rmdir` | **BROKEN** † | held |
| F9 | `fs get` leaves a whole file or the old one, and `mail receive` loses no message, wherever they are killed. | files-and-mail | `printed-once`; script `a_killed_get`, `a_killed_receive` | **BROKEN**: `power-cut-loses-received-mail-and-fetched-file`, `mail-receive-json-destroys-bytes` | held |
| F10 | A transfer's memory does not depend on its size. | guarantees | script `a_transfer` | not listed | held |
| F11 | A transfer that makes progress is not given up, however slow its link. | commands | `transfer` | not listed | partly: an upload over 8 Mbit/s now ends, but slow has not run to its end since the fix |
| F12 | Every saved file has a path of at most 4,096 bytes, by which it can be read. | files-and-mail | `buried` | not listed | **BROKEN**: moves can make a path longer, and no task can then name the file; the check held |
| F13 | A command that waits for a partition keeps nobody from reading. Once it has timed out, it can take effect for only about 10 s. | operations | script `holds_no_slot` | not listed | held |
| M1 | The messages of one `send_all`, and those of one mailbox's steps to another, keep their order. | files-and-mail | `mail-order` | held | held |
| M2 | Of two steps from one state, one is committed and the other does nothing. | files-and-mail | `step-atomic` | **BROKEN** † | held |
| M3 | A look at a mailbox shows just the messages that its state has not consumed. | guarantees | `look` | **BROKEN** † | held |
| M4 | "Unavailable" means that nothing has changed; "may or may not" means once or not at all. | files-and-mail | `mail-once`, `step-atomic`, `register` | held | held |
| M5 | A full mailbox pushes back, and loses nothing. | files-and-mail | script `a_full_mailbox`, `overfill` | **BROKEN**: `tasks-overfill-a-mailbox` | held |
| M6 | A client retries through failovers, and says "unavailable" only after its whole timeout. | files-and-mail, python | `patience` | **BROKEN**: `patience`; `deleted-file-reads-as-outage`, `sql-stays-with-a-cut-off-store` | held |
| M7 | A command gives up after its `--timeout` without progress. | commands | script `commands_give_up` | not listed | held |

### Python and the mount

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| P1 | A function's result, files, mail and spawned tasks take effect once, and not at all if it raises. | python | `result-once`, `own-log` | **BROKEN**: `python-forked-effects-lost-or-doubled`, `python-spawned-task-gets-anothers-result`; the check held | held |
| P2 | `flush` means saved, and a named job outlives its program. | python | `task-saved`, `flush-visible` | **BROKEN** † | held |
| P3 | A second task of one id is a repeat; before `flush`, the saved tasks have no gap. | python | script `a_named_job` | **BROKEN**: `python-close-hides-refused-tasks` | held |
| P4 | An executor is a `concurrent.futures.Executor`: every future gets its result or exception. | python | script `futures_get`, `cancel_settles` | **BROKEN**: `python-executor`. Also `python-tasks-share-a-functions-data`, `python-function-sees-old-settings` | held |
| P5 | An append by fsspec undoes no other client's. | brief, python | `fsspec-append` | not listed | held |
| P6 | A function's result does not depend on what its interpreter ran before. | guarantees | script `what_a_call_changes` | not listed | held |
| P7 | fsspec's `mv` loses no file. | guarantees, python | script `a_move_onto` | not listed | held |
| P8 | An fsspec call that fails raises. | brief, python | script `fsspec_leaves` | not listed | held |
| P9 | A task's log holds what that task has printed. | python | `own-log` | not listed | held |
| P10 | The files of an fsspec transaction appear at one instant, or none does. | python | script `files_of_a_transaction` | not listed | held |
| P11 | In an outage that outlasts the timeout, `flush` raises, but no task is dropped. | python | script `outlasts_the_timeout` | not listed | held |
| P12 | A function's threads are joined before its effects are saved, and it fails if one raises. | python | script `a_functions_threads` | not listed | held |
| P13 | A `map` that raises withdraws its calls that have not begun. | python | script `a_map_that_raises` | not listed | held |
| U1 | The mount's `close`, `fsync` and rename save atomically, and a file opened afterwards anywhere shows it. | mount | `register`, `append` | **BROKEN**: `mount-failed-write-replaces-later-save`, `mount-open-misses-saved-version` | held |
| U2 | Appends go after another machine's, a change in place never undoes one, and a reader never gets a mixture. | mount | `append` | **BROKEN**: `mount-tears-appended-lines`, `mount-reader-gets-two-versions` | held |
| U3 | Through the mount, the loss of a store costs a pause, not an error. | mount | `no-error` | **BROKEN**: `no-error`: `EIO` after 3.6 s of a timeout of 300; `deleted-file-reads-as-outage` | held |
| U4 | Seeks, truncation, `mmap` and times work as on a local disk. | mount | script `random_edits` | not listed | held |
| U5 | An open file or directory never acts on another that has taken its path. | mount | script `a_handle_never` | not listed | held |

### SQL

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| Q1 | A snapshot holds everything that was acknowledged before the query began. | sql | `snapshot-stale`, `flush-visible` | **BROKEN**: `forged-epoch`; also `snapshot-stale` after a lost history. Also `saved-tasks-missing-from-sql`, `stale-queries-after-restore` | held |
| Q2 | A message on its way appears once, and a renamed directory has one name. | sql | `snapshot-torn` | **BROKEN** † | held |
| Q3 | A transaction keeps the snapshot of its first query. | sql | `snapshot-torn` | **BROKEN**: `cursor-sees-later-changes`; the check held | held |
| Q4 | A query sees the whole cluster at one instant. | README, sql | `snapshot-instant` | **BROKEN**: `snapshot-instant`; `snapshot-of-two-programs-out-of-order` | held |
| Q5 | A query fails with `57P03` only if a partition has had no majority for five seconds. | sql | `queries-go-on` | **BROKEN**: `queries-go-on` after `dead_link` and `isolate`; `sql-stays-with-a-cut-off-store` | **BROKEN**: `sql-session-stays-with-a-cut-off-store` |
| Q6 | An answer is whole and right, in a dialect close to PostgreSQL's, or is an error. | sql | script `of_another_database` | **BROKEN**: `sql-wrong-answers`. Also `sql-differs-from-postgres`, `relative-path-invents-rows` | held |
| Q7 | A query cannot hurt the cluster. | sql | `stays-up` | **BROKEN**: `stays-up` after `greedy_query`; `query-kills-stores`. Also `query-blocks-all-sql`, `aggregate-outgrows-sql-memory` | held |
| Q8 | SQL writes nothing, and keeps its limits on time and memory. | sql | script `no_query` | **BROKEN**: `query-kills-stores` (memory) | held |
| Q9 | `status` and the tables about stores answer without a majority. | sql, operations | script `tables_of_stores` | not checked | held |
| Q10 | A lookup gives the rows that a scan would. | guarantees | script `a_lookup` | not listed | held |
| Q11 | A read-only transaction calls no procedure, and a setting is obeyed or refused. | sql | script `a_read_only_transaction` | not listed | held |

### Running a cluster

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| C1 | The cluster recovers by itself once every node is back. | guarantees | `recovers` | **BROKEN**: `poison-entry`, `runaway-task`, `restart-when-full`. `recovers` itself held | held |
| C2 | It goes on while only a minority is harmed: no write takes 8 s. | guarantees | `writes-go-on`, `queries-go-on` | **BROKEN**: `queries-go-on`. Writes went on | **BROKEN**: `sql-session-stays-with-a-cut-off-store`, `observer-slows-failover` |
| C3 | It heals itself while each partition has a majority of its replicas. | operations | `majority-serves` | **BROKEN**: `majority-serves`; `one-store-missing` | **BROKEN**: `restart-before-excuse`, `excused-store-cannot-stand-in` |
| C4 | A store that is started again catches up, whether its folder is intact, old or empty. | operations | `catch-up` | **BROKEN**: `catch-up`; `replica-never-catches-up`, `giant-page` | held |
| C5 | In a rolling restart no call fails, and no task runs again. | operations | `queries-go-on`, `no-rerun` | **BROKEN**: `rolling-restart-wait-ends-early`; the check held | held |
| C6 | `status` exits with 0 only if every replica votes, so that the next store may be taken down. | operations | `catch-up-first` | **BROKEN**: `catch-up-first`; `replica-never-catches-up`. Also `hung-disk-goes-unnoticed` | held |
| C7 | Stores join, drain and leave under load; a crash of anything at any step is harmless. | operations | `members` | **BROKEN**: `one-bit-loses-large-step`, `damaged-file-takes-its-neighbours`; the check held | held; only `node remove` waits for volumes, and the procedure beneath it does not |
| C8 | A dead store's replicas are rebuilt elsewhere after `--dead-after`, apart by zone and host. | operations | `recovers`, in rot and rebuild | **BROKEN**: `unreachable-store-blocks-repair`, `rebuild-fills-the-disks` | unchecked: rot, rebuild did not run |
| C9 | A removed store is never let in again. | operations, guarantees | script `removed_stores` | **BROKEN**: the checks of saved data, in retired; `retired-stores` | held |
| C10 | No node ends unasked, except over a disk that fails; equal logs give equal tables. | guarantees | `stays-up` | **BROKEN**: `stays-up`; `query-kills-stores`, `poison-entry` | **BROKEN**: `stays-up` in twins: a store that wakes beside its replacement exits |
| C11 | New jobs and large files keep off a partition that has no majority. | operations | `others-go-on`; script `new_work_keeps_off` | **BROKEN**: `new-files-go-to-down-partition`, `new-directory-spreads-onto-down-partition`, `down-partition-takes-all-slots` | **BROKEN**: `new-name-in-root-needs-first-partition` |
| C12 | A backup of stopped stores can be restored. | operations | `restored`, and all checks in restored; script `a_backup` | **BROKEN**: `restore-after-growing` | held |
| C13 | A majority that has lost its logs serves nothing, says so, and can be forced; new jobs and files are then right. | operations | `forced`, and all checks in forced | **BROKEN**: `old-folder-after-forcing`, `forcing-wedges-mailbox`, `forcing-then-delete-destroys-other-files` | held |
| C14 | A folder or process of another format is refused, and a store whose cluster serves is not founded again. | operations, deploying | script `another_format` | **BROKEN**: `found-again-on-fresh-disk` | held |
| C15 | Clocks need not agree. | deploying | script `wrong_clock` | **BROKEN**: `one-wrong-clock-is-for-ever` | held |
| C16 | Metrics count each task once. | monitoring | script `metrics` | not checked | held |
| C17 | Running clients and workers follow the map. | operations | all checks, in retired and mixed | **BROKEN**: `idle-client-never-finds-new-stores`, `running-client-writes-to-removed-stores`. Also `workers-miss-edited-address` | held |
| C18 | A store starts again in the memory in which it ran. | guarantees, disks | script `full_stores_start_again` | not listed | held |
| C19 | Leadership leaves a store that stutters. | guarantees | script `leadership_leaves` | not listed | held |
| C20 | With no fault, no leader changes. | disks | `steady` | not listed | held |
| C21 | The other stores can restart without one that has been away for about 12 s. | operations | `excused-serves` | not listed | held |
| C22 | Two histories never pass for one, also if a frozen store wakes beside its replacement. | guarantees, operations | `minority` and all checks of saved data, in twins | not listed | held |
| C23 | After a restore of only some folders nothing is served, and the right folders mend that. | operations | script `some_folders` | not listed | held |
| C24 | `status` then names the stores that may be to blame. | operations | none | not listed | unchecked |
| C25 | Five replicas bear any two that are harmed. | brief, guarantees | all checks of saved data, in five; script `five_replicas` | not listed | unchecked: five did not run |
| C26 | Jobs, files and mail outlast an upgrade. | operations | script `outlast_an_upgrade` | not listed | held |

### Disks and room

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| D1 | Damage is never served, and is repaired; only what is damaged is set aside. | disks | `register`, `large-file` | **BROKEN**: `bad-sector-kills-store`, `damage-copied-to-follower`, `only-copy-is-deleted`; the check held | held |
| D2 | A full disk, or a failed write or sync, loses nothing that was acknowledged. | disks | all checks of saved data, in full | not checked | held |
| D3 | A store that is short of room refuses new work, allows deleting, and goes on once there is room. | disks | `room`, `deleting` | **BROKEN**: `restart-when-full`, `runaway-task`, `poison-entry`. Also `deleting-kills-full-stores`, `steps-fill-every-disk` | held |
| D4 | Deleted files, removed jobs and dead writers give their room back. | disks, files-and-mail | script `give_their_disk_back` | **BROKEN**: `deleting-frees-no-disk`, `copying-stops-freeing` | held |
| D5 | A file that is damaged on every store harms nothing else and holds up no move, and `status` names it. | disks | script `damaged_everywhere` | not listed | held |
| D6 | A store never sets aside a partition's only copy. | disks | script `an_only_copy` | not listed | held |

### Security

| id | promise | source | check | at `7d4ea00` | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| S1 | An observer cannot write. | security | `roles` | held | held |
| S2 | A revoked credential is refused, on every port and on the connections that it has. | security | `roles` | **BROKEN**: `revoked-admin-destroys-cluster`, `restore-undoes-revocation`; the check held | held |
| S3 | Each role has just the rights of its table; an observer can do no more than load the stores with reads. | security | `rights` | **BROKEN**: `observer-crash-loop`, `query-kills-stores` | held |
| S4 | No worker can finish, renew or overhear another worker's tasks. | security | script `finishes_renews_or_overhears`, `in_the_clear` | **BROKEN**: by reading only: `ReadMail` checks no lease. Also `worker-reads-mail-by-checksum` | held |
| S5 | The network can read, change or replay nothing, and a stranger gets only a certificate and `/health`. | security | `wiretap`, `stranger` | not checked | held |
| S6 | What a connection can cost a store is bounded. | security | script `costs_a_store_little` | **BROKEN**: `poison-entry`, `observer-crash-loop`. Also `observer-fetches-kill-store`, `strangers-leak-store-memory` | held |
| S7 | No key or password is in a log, a table, a data folder or an argument. | security | script `no_key_or_password` | not checked | held |
| S8 | A program gets none of its worker's credentials. | jobs | `secrets` | **BROKEN**: `python-function-reads-the-authority-key` | held |
| S9 | A revoked worker's tasks run elsewhere, and a revoked submitter's jobs go on. | security | script `work_goes_on` | not listed | held |
| S10 | A store's own port speaks TLS 1.3. | security | `stranger` | not listed | held |
| S11 | No submitter resumes or adds to the job of another credential. | security, jobs | script `no_submitter_adds` | not listed | held |
| S12 | A restore undoes no revocation. | operations, security | script `undoes_no_revocation` | not listed | held |

### Added with format 12

The code's own authors listed these, and wrote the tests that are named here by a part of their names. Only the check counts for a verdict.

| id | promise | source | its authors' tests | check | at 0.2 |
| --- | --- | --- | --- | --- | --- |
| J27 | A task is done only when its last process has ended, and not if one has crashed or was stopped with its worker. | programs, python | `every_process_is_waited_for`, `a_process_that_crashes_after`, `a_program_that_obeys_a_signal` | script `folders_and_cached_inputs` | partly: the check held, and leaves out crashes and signals |
| J28 | Each attempt has its own temporary folder, thread counts by its slots, and inputs with their files' times. | programs | `each_attempt_has_an_empty`, `thread_counts_follow`, `inputs_have_the_times` | script `folders_and_cached_inputs` | partly: the check held, and leaves out inputs' times |
| J29 | With `--from`, a job is whole, or a file saved, only if the command succeeds. | jobs, files-and-mail | `a_job_from_a_command`, `a_file_from_a_command` | script `a_list_gives` | held |
| J30 | A list gives the same items however it was saved. | jobs | `a_list_gives_the_same_items` | script `a_list_gives` | held |
| J31 | A command that ran nothing says so, and a dead submitter is noticed. | jobs | `a_command_that_ran_nothing`, `a_dead_submitter_is_noticed` | script `a_list_gives` | held |
| J32 | A task that passes its memory is killed alone, and no two tasks share a GPU. | resources | `passes_its_memory`, `each_task_has_its_own` | script `no_gpu_is_shared` | held |
| J33 | A task that fits no worker says why, and runs when one comes. | resources | `a_task_that_fits_no_worker_says_why` | script `no_gpu_is_shared` | held |
| J34 | A cached input has its file's bytes, whatever another task did to it. | programs | `a_task_may_change_its_input`, `whose_entry_is_damaged` | script `folders_and_cached_inputs` | held |
| J35 | A folder goes from task to task whole. An output that exists fails its task before the program starts. | programs | `a_folder_goes_from_task`, `a_task_whose_output_exists` | script `folders_and_cached_inputs` | held |
| J36 | With `--reuse`, a job has the outputs of a fresh one, and runs only what has changed. | reuse | `a_resumed_job_has_the_outputs`, `a_mended_job_runs_only` | script `a_job_that_reuses` | held |
| J37 | A log's follower gets each byte once. Lost, drained and cancelled attempts keep their logs. | programs | `a_follower_gets_each_byte`, `a_killed_workers_attempt`, `a_drained_attempt` | script `a_follower_gets`, `only_its_owner` | held |
| J38 | A cancelled task stops, its dependants are skipped, and a retry runs both. | jobs | `a_cancelled_task_stops` | script `only_its_owner` | held |
| F14 | A copy of a tree resumes, and takes just what is missing or differs. | files-and-mail | `a_second_copy_takes`, `a_killed_copy_is_resumed` | script `a_killed_copy` | held |
| F15 | `fs put` saves no mixture of a file that changes as it is read. | files-and-mail | `never_saved_as_a_mixture` | script `put_saves_no_mixture` | held |
| F16 | `fs get`, fsspec and a task's inputs refuse a link or a pipe, and never take it for an empty file. | mount | `no_other_interface_takes_a_link`, `fsspec_takes_a_link_neither` | script `a_tasks_appends` | partly: the check held, and leaves out fsspec, pipes and tasks' inputs |
| P14 | A file that a program or task leaves open is saved whole, or that fails aloud. | python | `a_program_that_ends_well`, `a_task_saves_the_files`, `a_save_that_fails_with_nobody` | script `functions_start_clean` | partly: the check held, and leaves out a program's own files, and a failed save |
| P15 | Tasks draw different random numbers, and find nothing of an earlier attempt. | python | `no_two_tasks_draw`, `find_nothing_of_an_earlier` | script `functions_start_clean` | held |
| P16 | A failure that no future has shown is raised. | python | `a_failure_without_a_future` | script `functions_start_clean` | held |
| P17 | Snakemake updates an output once, and not at all if the rule fails. | snakemake | `a_failed_update_leaves`, `an_update_whose_worker_is_lost` | none | unchecked |
| U6 | Locks hold across machines, and a holder that has lost its lease changes nothing. | mount | `updates_under_a_lock_file`, `a_holder_that_has_lost`, `sqlite_with_a_journal` | script `updates_under_locks`, `a_lock_is_lost` | held |
| U7 | A save outlasts an outage and a move of its directory, and a late one yields. | mount | `a_save_that_an_outage_refused`, `a_save_follows_its_directory`, `a_late_save_yields` | script `a_save_outlasts` | held |
| U8 | A task that writes through a mount is not done before its saves are. | mount | `a_task_is_not_done_before`, `a_task_whose_save_is_refused` | script `a_tasks_appends` | partly: the check held, and leaves out a save that is slow or refused |
| U9 | Links and modes are the same on every mount, and a mode outlasts a new version and a move. | mount | `tar_cp_rsync_git_make`, `a_mode_outlasts_versions` | script `a_tasks_appends` | held |
| U10 | An append keeps the file's earlier bytes, and sends at most 1 MiB of them again. | mount | `an_append_to_a_large_file`, `an_extension_keeps` | script `a_tasks_appends` | partly: the check held, and leaves out the bytes that are sent |
| Q12 | Parameters, statements and portals behave as in PostgreSQL. | sql | `a_parameter_has_postgresqls_type`, `statements_and_portals_get` | none | unchecked |
| Q13 | A join that goes in passes, for lack of memory, has the same rows as one that does not. | sql | `joins_of_tables_that_do_not_fit` | none | unchecked |
| C27 | Folders of format 11 open whole, and their jobs go on. Older ones are refused, untouched. | formats | `a_cluster_that_was_killed_goes_on`, `is_refused_untouched` | none | unchecked |
| C28 | An unsafe recovery begins only once it is started on each survivor's machine. | operations | `an_unsafe_recovery_begins_only` | none | unchecked |
| C29 | A cluster's clock that is ahead comes back, and files' dates stay right. | operations | `a_clock_that_is_ahead_comes_back`, `dates_are_right` | none | unchecked |
| C30 | A backup of a running cluster is one snapshot, with the bytes of files that are deleted meanwhile. | operations | `a_running_job_goes_on_to`, `a_pin_keeps_what` | `backup`, `snapshot-torn`, `snapshot-stale` | held |
| C31 | A later backup writes only what is new or damaged. The earlier one stays whole until the later one is. | operations | `a_later_backup_writes_only` | `backup` | partly: the check held, and leaves out what is written, and damage |
| C32 | A backup restores into a cluster with any number of stores and holders, and its jobs go on. | operations | `a_running_job_goes_on_to`, `the_backup_of_an_upgraded` | `backup` | held |
| C33 | A restore refuses a damaged backup, or a cluster that is not empty, before it changes anything. | operations | `a_backup_with_any_file_damaged`, `nothing_is_written_over` | script `a_restore_refuses_damage` | held |
| C34 | After an interrupted restore the cluster serves nothing, and the restore can be run again. | operations | `a_restore_that_breaks_off`, `only_the_latest_plan` | script `a_restore_refuses_damage` | held |
| C35 | No running client of the old cluster can use the restored one, and no revocation is undone. | operations | `no_old_client_gets_in` | none | unchecked |
| C36 | From format 12 on, jobs run on through an upgrade. It can be undone until `tablestack upgrade`, which refuses while it finds an older process. | operations | only [`roll.py`](../../checks/upgrade/roll.py), which `scripts/test` does not run | `upgrade` | held |
| C37 | Of two processes on copies of one holder's folder, the second is refused. | operations | `a_clone_of_a_holders_folder` | `clone` | held |
| D7 | A bad sector in a log is mended like other damage. | disks | `a_bad_sector_in_a_log` | none | unchecked |
| D8 | Eviction changes no row: old jobs and files can be read, moved, retried and removed. | disks | `evicted_jobs_and_files`, `a_pack_stays_for_as_long` | `evicted` | held |
| D9 | A damaged page of evicted rows is never served, and is copied from another replica. | disks | `damaged_pages_are_fetched`, `evicted_pages_are_mended` | `evicted` | held |
| D10 | Partitions that share a file of blobs each free only their own, and damage there is mended. | disks | `each_frees_only_its_own`, `shared_blobs_and_their_lists` | `shared-blobs` | partly: the check held, and leaves out damage |
| D11 | Room is reserved before a large upload, and a dead writer's reservation lapses. | disks | `reservations_share_the_room` | `cramped` | partly: the check held, and leaves out a dead writer's reservation |
| S13 | Only its owner or an admin cancels, retries, closes or removes a job. | jobs | `only_its_owner_or_an_admin` | script `only_its_owner` | partly: the check held, and leaves out closing |
| S14 | A revocation holds however an editor has saved the list. | security | `keeps_its_revocations` | none | unchecked |

### Added for 0.2

| id | promise | source | check | at 0.2 |
| --- | --- | --- | --- | --- |
| N7 | While a holder is slow, or dies and is rebuilt, no task fails. | night's targets | `program-done` and `night`, in holders | held |
| N8 | A store's memory is bounded by what is live, however many nights it has run. | night's targets, disks | none | **BROKEN**: `one-end-changes-all-waiting-rows` |
| J39 | No task takes effect whose input was moved, deleted or replaced before that, with any directory above it, however long the task ran. | architecture, jobs | `duels` | held |
| J40 | A temporary output stays until its readers are done, and is gone before its job is. | jobs | script `folders_and_cached_inputs` | held |
| J41 | At equal priority, owners share the slots evenly, however many jobs each has. | jobs | script `owners_share` | held |
| J42 | A Slurm job starts only after those that it depends on, and runs again if its worker is lost. | slurm | script `slurm_jobs` | held |
| J43 | `check` warns of a reader that does not wait for its writer, and of two writers of one path. | jobs | none | unchecked |
| J44 | `last` is the caller's own newest job. | jobs | none | unchecked |
| J45 | A function whose worker has lost its scratch folder runs elsewhere, as a program does. | jobs | `no-error`, in aimed | held |
| P18 | A function gets its submitter's own modules, and a Snakemake rule its submitter's environment. | python, snakemake | none | unchecked |
| U11 | SQLite on several mounts loses no commit and reads none late, in any journal mode. | mount | script `sqlite_loses_no_commit` | held |
| U12 | Releasing a write lock first saves all that its holder has written, to any file. | mount | [counters under locks](../runs/release-check.md#findings) | held; an unlock whose save is refused fails |
| Q14 | `COPY` exports just the query's rows, as PostgreSQL writes them. | sql | `export` | held |
| Q15 | `= ANY` with an array parameter gives PostgreSQL's rows, or an error. | sql | `export` | held |
| C38 | A backup outlasts failovers and moves, and a killed backup harms no later one. | operations | `backup` | held |
| C39 | After an unsafe recovery each directory has one name, and deleting gives all room back. | operations | none | unchecked |
| C40 | One wheel installs the command, the Python package and the Snakemake plugin. | install | none | unchecked |
| D12 | Volumes move to a holder that has more of its disk free, and stay whole. | operations | `cramped` | held |
| D13 | A large file survives the loss of a minority of its copies, which are then replaced. | guarantees | `cramped`; `large-file` and `recovers`, in holders | held |
| D14 | A partition with one replica mends a short stretch of damage to its checkpoint from parity. | disks | none | unchecked |
| S15 | A holder's credential acts as one holder at a time, and a revoked holder exits. | security | script `a_holders_credential` | held |

## Where the documents weaken the brief

These are of `7d4ea00`. The brief has none of these exceptions, so each is a bug to examine. What is left of the first is `retired-stores-revive`, and of the fourth `restart-before-excuse`.

| ids | the documents' exception | where | seen |
| --- | --- | --- | --- |
| B1 to B3, B12, N3 | A *former* replica with a lost or old disk counts as harmed, and former replicas can revive their old set | guarantees, operations | yes: acknowledged writes are lost, with no present replica harmed |
| B1 to B3, N3 | `--bootstrap` on a new machine "can then lose data" | deploying | yes, by a copy of a bootstrapped folder, with no second `--bootstrap` |
| B1 to B3 | Damage to a log's very end, or to the newest file of purged entries, cannot be seen | guarantees, disks | no; it needs a second harmed replica |
| B6, B14, C3 | With one store of three down, a second must not restart | guarantees, limits | yes: an intact majority serves nothing until the first is back |
| B6 | Only if the partition has a majority and a slot is free | guarantees | that is unavoidable; but 20 s were seen with both |
| B13 | "A task can run twice", when its worker is lost; or when disks are slow, or a drain fills a link | limits, guarantees | the first, by design; its effects came once |
| B13 | A task fails when 6 workers have died under it, though it may be blameless | jobs | no; six attempts were seen |
| B7 | A send without an answer may arrive after later ones | guarantees | the check allows it |
| B8 | `mail receive` can print a message twice | files-and-mail | not checked |
| B10, B12 | `status` and the *live* columns are outside the snapshot, and answer without a majority; a listing is no snapshot | sql, files-and-mail | the check allows it |
| B10 | Whoever may write is believed about the time and the epoch | security | yes: `forged-epoch` |
| B14 | One task with a million writes holds up its partition; names that a dead partition had borrowed or sealed wait for it | limits, operations | not checked |
| B15 | Replicas that differ are noticed only if a patch does not fit | guarantees | no |
| B15 | A client, mount or worker that runs on through a restore remembers the history that is undone | operations, guarantees | after a lost history a mount panicked |

## The count

**158 of 205 hold.** 18 are broken, 11 were checked only in part, and 18 are unchecked.
