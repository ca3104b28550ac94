# The independent check for 0.2

A model that wrote none of the system made these runs, on one machine of 32 cores at load averages of 100 to 1,400. All data folders were in memory, some on an ext4 image.
So no time below says anything of speed. [The promises](../../checks/PROMISES.md) have the verdicts.

[The check was repeated](#after-the-last-fixes) in part after the last fixes.

## Findings

| promise | what happened | now |
| --- | --- | --- |
| C7 | In 4 of 200 seeds with `--moves`, a volume lost its last copy: 46003516, 46003637, 46003665 and 46003691. All have one replica. The simulated operator removes a store as soon as it has no replicas, and the procedure allows that although the store still holds volumes | the test was wrong, since it skipped the wait of `node remove`. With that wait all 200 pass. The procedure itself still does not check |
| | `bench/thousand-nodes` failed: 100 stores and 900 workers did not come up in 120 s | it passed on a quiet machine; see below |
| F11 | [An upload over 8 Mbit/s is given up](../bugs/upload-gives-up-on-a-thin-link.md), although it moves | fixed |
| | In the simulator's seed 46006553, a request took 4.05 s where 3 s are allowed. It began 0.9 s after a store was killed | open, and not explained. Reader bits expire in steps of 4 s, which is only a guess |
| C10 | In `twins`, a store that wakes beside its replacement exits, since another process acts as its holder. `stays-up` allows no such exit | open. The exit is deliberate, and the check is unchanged |
| J14, J45 | [A function failed for its worker's lost folder](../bugs/function-fails-for-its-workers-folder.md) | fixed |
| U12 | Three processes on each of two mounts added to counters in one file, under locks on different ranges of another. 114 unlocks succeeded, and 58 increments were kept. Ten other ways of locking were exact | fixed: such an unlock now fails (`3974ced2`) |
| U11 | A crowd of SQLite's users in WAL mode read a "malformed" database in 8 of 30 rounds | [fixed](../bugs/mount-lock-shows-only-its-first-taker.md). Then 150 rounds in all modes lost and misread nothing. One reader got `SQLITE_IOERR_READ` once |

For some seconds after all stores restart, a large write with a short timeout also fails with the misleading "another holder is now at".

## The histories

All but the first run offered 5,500 tasks a second. The rate below is each cluster's average over its whole life, outages included. The builds were release builds.

| commit | seed | scenarios | tasks a second | outcome |
| --- | --- | --- | --- | --- |
| `a93c3e07` | 46001 | duels, backups, cramped, evicted, shared | 3,400 to 4,050 | **Failed** `long-fork`, by the check's own mistake |
| `2ebd6b4a` | 46002 | upgraded, to a development build of a made-up format 13 | 4,370 | **Failed** `stays-up`, by the check's own mistake |
| `2ebd6b4a` | 46003 | duels, holders_backups, mixed with 3 and 5 stores, backups, evicted, cramped, shared | 4,040 to 4,960 | passed: 1,256,262 calls, 92 faults, 8.9M tasks |
| `2ebd6b4a` | 46004 | upgraded, likewise | 4,480 | passed |
| `2ebd6b4a` | 46005 | mild, aimed, disks; and with little or no night bootstrap and forced | 4,240 to 4,690 | **Failed** in aimed, by the function's folder |
| `2ebd6b4a` | 46006 | absence, wiretap, slow; and with little or no night giant, restored and full | 3,030 to 4,080 | **Failed** `transfer` in slow |
| `2ebd6b4a` | 46007 | twins, outage; and with no night retired and unharmed | 4,610 and 3,550 | **Failed** `stays-up` in twins |
| `6c3efe7e` | 46008 | duels, holders_backups, evicted | 4,101 to 4,792 | passed |

The scenarios five, rot, rebuild and quiet were stopped or never begun, to leave the machine to builds.

**The check's own mistakes**, all in parts that are new:

- It took a restored backup for a plain snapshot. But the copy finishes a rename that was parked at the backup. Copies are now ordered by their consumed mail, and a second model agreed.
- `upgraded` cut the power of the holders' disk without killing them, and they rightly stopped.
- `test_updates_under_locks` demanded five turns of each of four restless SQLite writers, and failed twice since they starved each other. They now go in rounds, in which contention thins at the end. A second model agreed.
  That form also missed its 60 s once, with a development build at a load of 300. With the release build of `6c3efe7e` it passed.

## Scripts and SQL

Of 164 scripts and attacks on `2ebd6b4a`, 157 passed, and 5 were cut off by the run's limit. **Two failed**: `many_modest_tasks_that_fill_the_stores` and `thousands_of_tasks_with_one_report_each`.
In both, the stores were not full within 60 s. Eviction or the load may be why. They are unchanged.

`COPY` and `= ANY` were compared with PostgreSQL on 6,870 statements, with odd values, delimiters and array literals, on `a93c3e07`. 2,524 answers were the same, and none differed. Both refused 2,408, and only Tablestack the other 1,938.

## The simulator

8,500 new seeds from 46000000 ran at `b7f4b526`, where 10,000 were planned. Of the first 5,000, 3,000 had flags: melees, bytes, moves, gathering, duels, races, needs, unsafe recoveries and others. Five seeds failed, as above.

## A thousand nodes

With 10 stores and 40 workers, `bench/thousand-nodes` passed on `2ebd6b4a`. At full size, `up` gave up after 120 s, where `0302caf` [took 7.7 s](../thousand-nodes.md) on a quiet machine.

100 stores alone were up in 6 s. A second try with the workers, made to look at it, had 19,000 open connections and 44,000 closed ones after 22 s. Stores' handshakes with each other timed out, and 98 of 101 partitions had no leader.
So the workers' retries seem to keep the stores from forming. That has not been mended.

At a load of 26, the benchmark passed at full size on `6c3efe7e`. The cluster was up in 10.9 s. Two jobs of 200,000 tasks were verified, one of them while a store and 90 workers were killed.

## After the last fixes

Another model, which wrote none of the fixes, checked `85cb55ab`. Verdicts that these runs do not touch are from the runs above.

### Two changed fault tests

- **The simulated operator waits for an only copy** (`63a1feea`). The old test was wrong: it did what a user can do only with `--accept-data-loss`. The new wait is that of `node remove`, and with several replicas nothing has changed.
  The four seeds that failed still remove two to five stores each.
  Only `node remove` and `node abandon` remove a store or holder. No SQL or Python call does, and no automatic step. A Rust program with an admin's credential can still call the procedure without waiting.
- **The trials' judge takes `OutOfReach` for unavailable** (`b8a4b73d`). The old judge is wrong to refuse that error while the only good copy is dead. But the new one was less strict, since it allowed the error at any time.
  The change was reverted, so [seed 2 of `rot-and-rebuild`](../changed-tests.md) stays open. A judge as strict would allow the error only during a fault that can take every good copy.

### Runs

| what | build | outcome |
| --- | --- | --- |
| 200 seeds with `--moves` from 46003500, and 1,500 new seeds from 47000000 | development | passed |
| Seed 46006553 | development | **Failed** as before: a request took 4.05 s |
| The attack `whose_folder_goes` | development | passed, and failed on `6c3efe7e`. The fix has [a small cost](../bugs/function-fails-for-its-workers-folder.md) |
| The two attacks that had not filled the stores | development | passed once, unchanged, at a far lower load. Their failures above are still not explained |
| `full_stores_start_again`, `give_their_disk_back` and `a_killed_copy`, which had not run | development | passed |
| Counters under twelve ways of locking | development | none of 7,434 acknowledged increments was lost. Ten ways were exact. In the two that lock ranges of another file, 348 tries failed with `ESTALE`, and 38 of those had taken effect |
| SQLite's crowds, 12 rounds in four journal modes | development | none of 1,054 commits was lost or misread. Two statements failed with `SQLITE_PROTOCOL` |
| 24 MiB put over 8 Mbit/s | development | it ended without an error, after 82 s |
| 44 scripts of earlier failures | release | 42 were right. One shows the known issue `clean-restart-reads-every-byte`. One has no verdict, since it names an old path of the log; a copy with the new path passed |

| The histories aimed, holders_backups and duels, seed 6193 | release | passed: 373,199 calls, 38 faults, 3.2M tasks. They averaged 4,256, 4,099 and 3,698 tasks a second, so duels missed the 4,000 that were meant. Aimed showed the known issue `restart-before-excuse` |
| The history quiet, seed 6066 | release | passed |

**The scenarios evicted, mild, slow, five, rot and rebuild have no verdict on this commit**, and the last three have none for 0.2 at all.
We started too many clusters at once, twice, and had to stop most of them to leave memory for other work. A last try of mild and five ran out of time. No stopped run was judged.
