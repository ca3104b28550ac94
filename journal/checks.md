# The rounds of the independent check

Every run of [the trials, scripts and attacks](../checks/README.md), and what it found.

Oldest first. All but the separate machines ran on one 32-core machine, at load averages of up to 670, so the times are pessimistic. Each run was made once on its commit, and a seed that had
failed was run again only after a fix, unless the table says otherwise. [Another page](bugs.md) tells each bug.

| commit | seeds, with gaps | trials | faults | outcome |
| --- | --- | --- | --- | --- |
| `0bf5f8f` | 1 to 25 | 25 | 1,000 | passed |
| `8364642` | 1001 to 1025 | 25 | 992 | **1011 failed**: restored folders were not synced, and a power cut took them. Fixed in `99a7a8b` |
| `3dfb830`, `b488483` | 601, 2001 to 4007 | 13 | 434 | **3001 failed**: a moved file's read failed as if it had been deleted. Fixed in `99a7a8b` |
| `e42ed88` | 1, 2, 1001 to 5007 | 35 | 1,344 | **5001 to 5007 failed**: outages counted as workers that died under tasks. Fixed in `99fae52`. 1006 passed wrongly, with a healthy log set aside. [On separate machines](first-runs.md#power-cuts-failed) that **lost 50 of 10,634 files**. Fixed in `20776f4` |
| `fd22e72` | 1001 to 1025, 5001 to 5007 | 32 | 1,279 | **1021 failed**: the trial had harmed two replicas of three, and was changed in `7288ca3`. The separate machines [passed](first-runs.md#power-cuts-after-the-fix-passed) |
| `c2c22b6` and its fixes, in development builds, run by their author | 1001 to 1021, 5001 to 5007, 9001 to 9003 | 33 | 1,265 | **1008 failed**: [reruns](#reruns-on-slow-disks). **5006 failed**: SQL's processes held a dead store's logs. Both passed after their fixes |
| `0b53e70` | 7001 to 7007, 7101 to 7105 | 12 | over 120 | **The first 8 with `--real-work` all failed**: a mount showed an old version, and undid another's save. Fixed in `9c6ad01` and `da5ca8a`. Three were also spoiled by how they were started, and were made again |
| `5c3516c` | 7001 to 7009, 7105 to 7107 | 12 | 398 | **7106 failed**: a clock that was an hour ahead made calls fail early. Fixed in `fa00824` |
| `cd99b7d`, `a75f3d2` | 5 (twice), 7106 to 7504 | 12 | 324 | **5 failed once**: a sound program could not start while credentials were issued. Fixed in `31086ad` and `202fd8a` |
| `9b5724a` | 9001 to 9402 | 34 | 1,520 | passed, and so did 85 power cuts and kills by hand, 45 with torn writes. **Damage by hand (9508, 9509) lost acknowledged steps**: it was taken for a log's end. Fixed in `a7c880c` |
| `a7c880c` | 9601 to 9641 | 19 | 840 | passed, and so did 133 torn power cuts by hand. **In damage by hand (9652, 9680, 9682, 9684) a log was not kept as it was found.** Fixed in `8e0bc96` |
| `8e0bc96`, `06566e4` | 9701 to 9712, 11001 to 11022 | 12 | 480 | passed, and on the first so did 15 torn power cuts and 8 damages by hand |
| `fd951a8` to `c7ec821` | 12001 to 12431 | 28 | 1,040 | **12101 failed**: a paused worker got SIGHUP when the shell that had started the run ended. It was not run again |
| `404d8b5` | 13001 to 13121 | 12 | 480 | passed. So did 3,400 seeds of the simulator, `bench/digests` (16 shapes: calm, with a store killed, and with a worker too), and two jobs of 1.5M tasks in all whose submitters were killed 14 times |
| `d2ba090` | 14501 to 14506 | 9 of scripts | 12 | **14502 failed**: tasks finished after `CALL cancel_job` had returned. Fixed in `16c33f0`. **14501 failed**: a restore under running workers. [Fixed](restores.md) |
| `da68fc6` with that fix | 14001 to 14071 | 8 | 320 | **14041 and 14071 failed**, at a load average of 200: Porcupine ran out of time on one history each, with over 30 unanswered calls. A second search found an order for both. 14071 also charged an outage of everything to the next fault, a mistake of the checker that `6c27bb4` mends |
| the same | 14511 to 14517 | 8 of scripts | 59 | **14511 and 14512 failed**: both sides of a race with `rmdir` lost, 5 times of 205. The script was made to allow that; `ace2438` has since made `rmdir` [atomic](removing-directories.md) |
| `23dd021` | 14601 to 14691 | 8, and 11 of scripts | 320 and 55 | **14691 failed**: a future just after `retry` gave the old failure. [Fixed](bugs.md) |
| `6c27bb4` | 14701 to 14791 | 8, and 11 of scripts | 320 and 63 | passed. The upgrade was from a copy of the same build, since the format had just changed |
| `6d283d0` | 15001 to 15096 | 8, and 15 of scripts | 320 and 61 | passed, with the `rmdir` race and the future after `retry` checked strictly again, and four restores under running workers. So did `bench/digests` (48 trials) and 2,200 seeds of the simulator from 1500000: 1,000 as drawn, and 300 each with `--duels`, `--unsafe-recovery`, `--moves` and `--overload`. The upgrade was from another build of the same code |
| the same | 15098 | 1 by hand | 2 | **15098 failed**: a cancellation that took effect was called unavailable. [Fixed](bugs.md) |
| `bbf7488` | 15101 to 15191 | 8, and 12 of scripts | 320 and 64 | passed. The upgrade was from a development build of the same format. `bench/digests` and the simulator's sweep were not repeated |
| the same | 15198, 15199 | 2 by hand | 4 | passed: 15098 again, and the same with `CALL cancel_job`. Each saved cancellation said "check before you repeat it", but for one that [ran into its statement's time limit](../docs/sql.md#procedures). The scripts' last query was misspelled, so the jobs' states were read from the same folders afterwards |
| `f57f1d3`, a development build | 27001 to 27071 | 15 | 349 | passed: 4 plain, 3 with `--old-stores`, 2 each with `--real-work` and `--meddle`, and one each with `--ballast`, `--churn`, `--deltas` and the three faults aimed at workers. None had `--volumes`. So did 400 seeds of the simulator from 27001: 300 as drawn, and 100 with `--overload`. Its seeds **102, 214 and 249 with `--stutter` had failed**: [the test was wrong](stuttering-leaders.md), and was replaced. Then 600 seeds passed with `--stutter`, 100 with `--lone-stutter`, 60 with `--old-disks`, and the 300 again with more disks harmed |
| the same | | 14 of attacks | | Those on second opinions and on stutters. **`slots_come_free` failed** at a higher priority, and a stuttering leader was seen to pass over a steady follower. Both have been fixed |
| `3ed7dda`, a development build | 28001 to 28041 | 6 | 106 | passed: 2 plain, and one each with `--churn`, `--old-stores`, `--deltas` and `--real-work`, the last with cuts and the faults aimed at workers. None had `--volumes`. So did 440 runs of the simulator from seed 28001: 200 as drawn, and 60 each with `--stutter`, `--giants`, `--unsafe-recovery` and `--moves` |
| the same | | 116 of scripts and attacks, and 10 by hand | | **`parts_are_of_different_moments` failed, and lost saved bytes**: a store with an old blob log overlooked one extent, and so did the next. [Fixed](bugs.md#a-hole-that-a-later-blob-hid). The other 115 passed. So did those by hand: 8 that harmed a worker in a tunnel or the stores at its ends, and 2 on the priority of second opinions |
| `e56279a`, a development build | 29001 to 29021 | 3, 116 of scripts and attacks, and 23 by hand | 36 in the trials | The trials passed (one each plain, with `--only old-disk` and with `--churn`), and so did all 116. So did 20 by hand: 19 with blob logs cut short, 12 of them with a kill after the next start, and one of sound restarts. **3 by hand failed, and 2 of them lost a saved file**: a store whose blob log was cut just before 600 KB of deleted files, and which was killed before it had refilled it, overlooked one extent at its next start. [Fixed](bugs.md#a-hole-that-a-later-blob-hid). The simulator was not run |
| `d80a0e3`, a development build | | 116 of scripts and attacks, and 28 by hand | | All 116 passed, and so did the 23 by hand of the row above, with the 3 that had failed. Of 5 new ones by hand, **2 failed, and in a third one store lost its copy of a file**: a store whose blob log was cut just before 450 KB of later files wrote a checkpoint while it could not refill, was killed, and overlooked one extent at its next start. `status` was content. The other stores were unharmed or refilled theirs, so no file was lost. [A marker](bugs.md#a-hole-that-a-later-blob-hid) now remembers the refill; only its author has run these attacks since. The trials and the simulator were not run |
| the database and services as first split apart, a development build | 31001 to 31061 | 11, and 121 of scripts and attacks | 150 in the trials | At load averages of 80 to 670, nothing was lost or answered wrongly. 9 trials passed: 4 plain, 2 with `--real-work --executors --meddle`, and one each with `--meddle`, `--deltas` and `--old-stores --churn`. None had `--volumes`. **Both with `--hostile-observer` [missed time limits](#an-observer-on-a-starved-machine)**; one had `--postgres`, whose 148 answers agreed. 117 scripts and attacks passed, and **[4 failed](#four-scripts-on-a-starved-machine)**. The simulator passed 1,600 seeds as drawn from 3100000, 120 with `--giants` from 3111000, and 60 in each of eight other modes from 3121000. By hand, **[a worker read another's messages](#reading-by-guessing-checksums)** |
| `fe4a60e`, a release build, run by its authors | 35101 to 35125 | 25 | 1,000 | passed. So did 10,000 seeds of the simulator from 8000000, the cluster tests four times of four, and [a thousand nodes](thousand-nodes.md#on-fe4a60e) |
| `0302caf`, a release build, run by its authors | 36201 to 36225 | 25 | 1,000 | 24 passed. **36223 failed**: one query was unavailable across a dead link between two stores, for [one](bugs/holds-on-unsure-saves-take-turns.md) or [another](bugs/dead-link-delays-every-dial.md) bug, both since mended. Nothing was lost or wrong. 10,000 seeds of the simulator from 9000000 passed, and so did [a thousand nodes](thousand-nodes.md#on-0302caf), and the README's demo and five minutes in a fresh clone |
| `0edd484`, a release build, run by its authors | the same | 25 | 1,000 | passed, with those two fixes. They change only SQL, which the simulator does not run, so its sweep was not repeated |

In all trials up to `d80a0e3` the slowest reassignment took 7.3 s. The longest stall of a partition that kept its majority was 5.5 s, in a rolling restart in seeds 14041 and 14071, whose stores were slow for a minute for a reason that was not found.
Before those it was 3.8 s, and a few others were over the target of 3 s too.
On `9b5724a` a leader's death stalled writes for 0.27 s at the median and 0.96 s at worst, and its pause for 1.1 s and 1.5 s. Few programs and functions are running when a worker is lost:
75 of that round's 3,720 ran again. [The simulator's entry](simulator.md#a-sweep-of-100000-seeds) has its sweep of 100,000 seeds.

## The histories

Every run of [the histories](../checks/histories/README.md), by somebody who wrote none of the system. All were on one 32-core machine that was shared with other work, and none was made again to make it pass.
[The promises](../checks/PROMISES.md) say what each check stands for. From `8c10da2` on they ran development builds.

| commit | seed | clusters; night tasks a second; load average | calls | faults | outcome |
| --- | --- | --- | --- | --- | --- |
| `7d4ea00` | 21, 22, and single scenarios | 1,000 to 8,000; up to 120 | 6.7M | 597 | **Failed.** Saved data was lost in bootstrap and retired. Three failures were the checker's own: a killed client cut a pipe short, a removed store rightly joined anew, and an ext4 that was shut down wrote stale blocks into the next |
| `7d4ea00` | 7701 | 10; 25,000; quiet | 1,358,854 | 112 | **Failed** in the same ways, and by `broken-worker` in aimed |
| `8c10da2` | 32001 | 10; 1,500; 70 to 145 | 1,219,237 | 114 | Nothing was lost or answered wrongly, and all 61 lies were caught. **Failed**: `patience` 363 times (`deleted-file-reads-as-outage`), `majority-serves` twice (`one-store-missing`), `queries-go-on` once (`sql-stays-with-a-cut-off-store`), and `program-done` once, by a new bug (`vanished-scratch-fails-running-program`) |
| `8c10da2` | 32002 | the new rot, slow, outage and full; 1,500; 70 to 500 | 181,536 | 12 | **Failed. In rot a saved file was lost**, as in `rebuild-deletes-last-good-copy`. The new requests broke `fsspec-append` and `exclusive` (`fsspec-appends-are-lost`), and `flush-visible` (`saved-tasks-missing-from-sql`); and `patience` failed as before. The new parts had three mistakes: two right refusals were taken for errors, and the full disk still had root's reserve |
| `8c10da2` | 32003 | full, with those mended; no night; 100 | 25,787 | 3 | Each store ended three times over its disk, and that lost nothing. **Failed**: `fsspec-append`, `exclusive` and `flush-visible`, as before |
| `108281d` | 32004 | 7 of 14; 1,500; 110 to 375 | 900,347 | 70 | **Failed, and was ended early.** In rot, aimed and mixed with five stores, SQL hung for good: a new fix took two locks in either order, which a second run of rot showed in a debugger. Fixed in `581b0ca`. Only full and mixed with three stores came to their end, and nothing was lost in them. The checker took fsspec's new `EBUSY` for an error. It now takes it for a refusal, which may come only after the whole timeout |
| `dc4f203` | 32005 | all 14; 1,000; 200 to 545 | 684,688 | 101 | Nothing was lost or answered wrongly, and all 64 lies were caught. **Failed**: `majority-serves` twice (`one-store-missing`), and `patience` 3 times, by a new bug (`replaced-file-read-gives-up-early`) |
| `75fb037` | 32006 | mixed, outage, rot and aimed; 1,000; 170 to 280 | 766,781 | 83 | Nothing was lost. **Failed: 2 snapshots were out of order** during a split (`snapshot-instant`). A client that cannot reach partition 0 does that, as `snapshot-out-of-order-without-partition-0` shows, and it is the likely cause. `majority-serves` failed as before |
| `ad5be16` | 32007 | outage and rot; 1,000; 260 | 171,589 | 6 | passed |
| `99d0c23` | 32008 | all 14; 1,000; 20 to 190 | 1,507,157 | 123 | Nothing was lost or answered wrongly, all 7,775 snapshots were in order, and all 64 lies were caught. **Failed**: `majority-serves` twice (`one-store-missing`), and **`writes-go-on` once, which is new**. In mild with three stores, a message took 8.8 s while its leader was starved, at a load average of 30 to 80. The last leadership had left that store 8 s before the answer, and others' messages to the same mailbox had long been answered. Why this one waited was not found then. [A cause that fits](bugs/unsure-save-held-again-and-again.md) has been mended since |
| `99d0c23` | 32009 | mixed with five stores, and only splits, tangles, isolation and one-way cuts; 1,000; about 30 | 232,733 | 30 | passed, with 1,112 snapshots in order |
| `aa0492e` | 33001 | 7: the new unharmed, wiretap, giant, restored, forced and twins; 1,000; 25 to 110 | 308,146 | 27 | Nothing was lost or answered wrongly. **Failed**: `steady`, where the stores logged that they were starved of CPU and handed leaderships on; and twice by mistakes in the new checks |
| `aa0492e` | 33002 | all 21; 1,000; 50 to 510 | 1,218,985 | 140 | No promised data was lost. 82 lies were caught, and one could not be told, since no transfer succeeded. **Failed**: `majority-serves` twice (`restart-before-excuse`), `transfer` (`slow-link-never-finishes`), `others-go-on` once (`first-partition-down-hides-all-files`), and **forced with five stores hung, by a new bug** (`retry-after-forcing-hangs`). Two failures were the checker's own: it looked for a word that `node list` does not print, and it [listed a store before that had joined](#a-store-that-was-listed-too-soon) |
| `aa0492e` | 33003 | mixed with 3, 4 and 5 stores, and only faults of stores, four times as long, so that they are excused; 500; 85 to 315 | 773,972 | 56 | passed, with 44 changes of members |
| `aa0492e` | 33004 | forced with 4, 5 and 6 stores; 500; 135 to 220 | 161,059 | 13 | **Failed**: with five stores `retry-after-forcing-hangs` again, and that trial was ended by hand. The other two passed |
| `20b9a52` | 33005 | all 21; 1,000; 80 to 580 | 1,125,074 | 133 | Nothing was lost or answered wrongly, and all 83 lies were caught. **Failed**: `majority-serves` twice (`restart-before-excuse`), and `excused-serves` once, with a wait of 10.7 s. At a load average of 570 the store took 6.5 s to open its port, and every partition had a leader 4 s later, while the third store was still dead |
| `267cf80` | 33006 | all 21; 1,000; 90 to 280 | 1,554,840 | 155 | Nothing was lost or answered wrongly. **Failed**: `majority-serves` twice (`restart-before-excuse`), and `steady`, where a store that had logged that it was starved of CPU got its leaderships back. So the lie for that could not be told; the other 82 were caught |
| `1255713` | 33007 | all 21; 1,000; 115 to 470 | 1,290,342 | 150 | Nothing was lost or answered wrongly, and all 83 lies were caught. **Failed** only by `majority-serves`, twice (`restart-before-excuse`) |
| `9e3bbb3` | 33008 | mixed for 120 s, retired and forced: 5; 1,000; 60 to 155 | 347,739 | 51 | passed |
| `6272ffa` | 34001 | all 21; 1,000; 64 to 515 | 1,629,378 | 145 | Nothing was lost or answered wrongly, and all 83 lies were caught. **Failed** in mild with three stores, [on a stalled machine](#the-check-of-6272ffa): `writes-go-on` and `queries-go-on` once, and `no-rerun` 8 times. `majority-serves` met `restart-before-excuse` twice, which from here on is reported as known |
| `eaed142` | 34002 | 12: mixed, mild, aimed, forced, full, outage, restored, rot and unharmed, without lies; 1,000; 110 to 390 | 1,192,234 | 131 | Nothing was lost or answered wrongly. **Failed**: `steady`, where starved stores handed leaderships on at a load average of 370; and `coverage` in full, where the two appends that were under way after the last fault took 13 and 17 s, so no new one began in time. All four clusters on the machine slowed in that second, but the others only by half, and why this one, on a loop device, slowed more is not known |
| `abacf7c` | 34003 | all 21; 1,000; 6 to 220 | 1,780,748 | 163 | No saved data was seen to be lost. **Failed in mixed with five stores, [by a new bug](#a-function-fails-over-an-input-that-is-only-out-of-reach)**: `task-saved`, `no-error`, `result-once` and `task-serial`, once each. **`steady` failed** too, where a store that had logged that it was starved of CPU handed four leaderships on. So the lie for that could not be told; the other 82 were caught. `majority-serves` met `restart-before-excuse` twice |
| `252a270` | 35101 | the new five and rebuild, without lies; 1,000; about 100 | 196,490 | 13 | passed |
| `252a270`, a release build | 35001 | the other 21; 1,000; 43 to 199 | 1,646,205 | 148 | passed, and all 83 lies were caught. `majority-serves` met `restart-before-excuse` twice |
| the same | 35002 | five and rebuild, without lies; 1,000; about 130 | 260,557 | 13 | Nothing was lost or answered wrongly. **Failed in both, [by a new bug](#the-check-of-252a270)**: `excused-serves` once, and `room` 13 times |
| `16786f9`, with that fixed | 35002 | five and rebuild, without lies; 1,000; 55 to 490 | 208,425 | 13 | passed |
| the same | 35003 | 4 of 23; 1,000; 400 to 490 | | | It was stopped after two minutes, to spare other tests on the machine, and was not judged |
| the same | 35003 | all 23; 1,000; 21 to 249 | 1,781,140 | 173 | Nothing was lost or answered wrongly, and all 83 lies were caught. **Failed in rebuild, by a new bug**: `stays-up`. A store that was ending over a full disk logged a panic, since a thread still waited on the runtime that was being shut down. 24 stops by hand did not repeat it. `majority-serves` met `restart-before-excuse` twice |
| `09196b0`, a release build | 35004 | all 23; 1,000; 24 to 477 | 2,003,574 | 168 | Nothing was lost or answered wrongly. **Failed**: `steady`, [on a starved machine](#the-check-of-09196b0). So the lie for that could not be told; the other 82 were caught. `majority-serves` met `restart-before-excuse` twice |
| `fe4a60e` | 35005 | only unharmed; a quiet machine; run by its authors | | 0 | No check failed, and so `steady` held. A time limit ended the run while it told its lies, of which it had caught 58 |
| `fe4a60e`, a release build | 36001 | all 23; 1,000; 23 to 220 | 2,100,027 | 160 | passed, and all 83 lies were caught. `majority-serves` met `restart-before-excuse` twice |
| `80973ed`, in format 11 | 36002 | 10: forced, retired, restored, mixed, aimed, outage, unharmed and full, without lies; 1,000; 27 to 396 | 785,528 | 114 | passed. `majority-serves` met `restart-before-excuse` twice |
| `0302caf`, a release build | 36101 | all 23; 1,000; 3 to 209 | 2,122,678 | 167 | passed, and all 83 lies were caught. `majority-serves` met `restart-before-excuse` twice |
| `f42e708`, a release build | 36301 | all 23; 1,000; 1 to 521 | 2,296,088 | 163 | **failed: [`steady`](#the-check-of-f42e708)**, whose lie could then not be told. No other check failed, and the other 82 lies were caught. `majority-serves` met `restart-before-excuse` twice |
| `3f090aa` | 7678 | all 23; 500; about 400, and over 700 at times | 1,607,638 | 167 | passed, and every lie was caught. `majority-serves` met `restart-before-excuse` twice. [Nine scripts failed](#the-check-of-3f090aa) beside it |
| `e2210dd9`, a release build | 51001 to 51006 | 1,000; 75 to 310 | | | [The check for 0.3](runs/check-for-0.3.md) found one bug, and four checks that were out of date |
| `289bf92d`, a release build | 52448 | 31 of 39; 1,000; 180 to 1,130 | 1,782,956 | 269 | **failed: [`slow` and `mild`](runs/check-for-0.3.md#the-repeat-after-the-last-fix)**, by stalls and reruns, and three more by a new check's mistake |

Of the 121 scripts and attacks, on `75fb037` at a load average of 200, 120 passed. **`a_drained_worker` failed**: while two stores were paused in turn, `drain_worker` said that its worker was lost.
That refusal is new. On `99d0c23` all 121 passed, in one run at a load average of 20 to 190, but nothing had been mended, so `a_drained_worker` can fail again.
The likely cause is `drain-misses-a-renamed-worker`: by hand, a stall of the stores for 6 s gave 4 of 6 live workers a new name, and three of the old names then showed as `lost`. No event or log line said so.

The scripts of the 35 known issues ran on `99d0c23` too, and 30 showed. `wide-task-with-input-starves`, `wide-task-starved-by-other-job`, `foreign-inputs-overrun-memory`, `starved-store-reruns-tasks` and `store-taken-for-its-twin` did not.
They show only in some runs, or on a busier machine, and nothing is known to have mended them, so they stay listed.

The scripts of the 135 bugs that were known at `7d4ea00` were adapted to the new flags and format, and run on `8c10da2`, on `108281d` if they had shown, and on `dc4f203`. Each that left
[the known issues](../README.md#known-issues) was seen to behave rightly on a build with its fix. Five showed only in some runs, so one pass proves little: `bad-sector-kills-store` passed once and then showed again.

On `aa0492e` all 121 scripts and attacks passed, at load averages of 50 to 315. Of the 135 scripts of old bugs 124 passed, at up to 510, and seven showed a known issue. Two more passed once their set-up fitted today's limits and bootstrap.
`rename-makes-files-unreadable` fails on the null that SQL gives for so long a path, though the file can be read. **`down-partition-takes-all-slots` failed** at a load average of about 450, with 1,643 of 1,900 tasks done after its 10 s.
A copy that kept looking, at 240, had all 1,900 at its first look. So the load is the likely cause, but that is not shown.

The 34 scripts of the issues that were known at `d7f50b2` ran on `20b9a52`, at load averages of 85 to 330. 28 did not show, though `starved-store-reruns-tasks` never has. Six showed:

- `sql-session-stays-with-a-cut-off-store` and `slow-disks-rerun-tasks` are still listed.
- `one-store-missing`, `short-voter-blocks-deleting` and `first-partition-down-hides-all-files` meet what their fixes have left: `restart-before-excuse`, `excused-store-cannot-stand-in` and `new-name-in-root-needs-first-partition`.
- `foreign-inputs-overrun-memory` kept its memory and ended, but had 17 elections where it allows 4. In a second run, at a load average of 330, the stores' logs explained 48 of 55 as hand-overs of a store that was starved of CPU or slow.

On `267cf80` 118 of the 121 scripts and attacks passed, at load averages of 90 to 280.

| script that failed | why |
| --- | --- |
| `fsspec_leaves` | **A new bug**: its night's `run` hung for good (`unpolled-call-holds-up-its-client`). It had been there at `d7f50b2` too. Eight more runs, made to catch it again, passed |
| `no_disk_could_hold` | **A new bug, of a fix**: with `full-disk-reruns-large-upload` mended, a task whose output can never fit had not failed after 180 s. `6fe7f93` shortens its wait, and lists that issue again. Only its author has run this script since: it passed, close to its limit |
| `leadership_leaves` | The script was wrong. It took whoever led for the preferred replica, and that one had been starved of CPU and handed over 2 s before. It now stutters the preferred one |

On `9e3bbb3` the other 120 passed, at load averages of 150 to 450. `no_disk_could_hold` was left out, since nothing had mended it yet.

### The check of `6272ffa`

**The histories.** Mild with three stores ran at a load average of 400 to 515. While a store was cut off, a write waited for 11.6 s, a query failed, and 78 tasks ran again. For those 20 s all three clusters on the machine fell from some 200 writes a second
to next to none, in the same second, and one of them had no fault until the middle. So every disk was probably stalled, as in `slow-disks-rerun-tasks`. A store that was starved began to hand seven leaderships on meanwhile, which cost four partitions their leader for up to 4 s.
88 more tasks ran again when a store began to limp, during a like fall in all three clusters; but there the other two had faults of their own, so that proves less.

**The scripts and attacks**, with `CHECK_SEED=34002` at load averages of 55 to 680: 128 of 129 passed. Eight are new, for the four promises that had no check.
**`new_work_keeps_off` failed, and was wrong.** It took a file that can be read for one whose directory's home is up, but a copy of the name had answered. It now asks which homes are up, and demands a read and a new name of each.

**The known issues.** 12 of 13 showed. `starved-store-reruns-tasks` did not, at a load average of 100, as in all runs before. Its script has been replaced since, by one that showed for its author.

**The 135 scripts of old bugs**, with today's flags, folders and protocol: 128 passed.

| class | script that did not | why |
| --- | --- | --- |
| lost data | `one-bit-loses-large-step` | Its step is larger than a call may now be. With 1,050 messages, which is still over 64 MiB, it passed |
| security hole | `python-function-reads-the-authority-key` | It raised on the link to a credential that is hidden from it. Once it passed over that, it found no key |
| crash or hang | `idle-transactions-fill-stores` | **It showed in 5 of 6 runs**: a store refused a file for up to 7 s. The script counts on a job that takes 350 MiB of a limit of 480. In this build the job alone takes up to 480, and why is not known. With a limit of 600, two runs saved all 12 files |
| crash or hang | `forcing-wedges-mailbox` | The first send after the unsafe recovery had no answer within its 3 s, at a load average of 160. Its logs were not kept. In six more runs no send took half a second, and every mailbox delivered |
| other | `full-disk-reruns-programs` | The program ran twice, at a load average of 530 to 650, while other work stalled the machine for seconds. Its logs were not kept. At 56 it ran once |
| other | `first-partition-down-hides-all-files`, `rename-makes-files-unreadable` | They meet `new-name-in-root-needs-first-partition` and `buried-file-has-no-path-in-sql` |

One pass says little: the count in `query-unpacks-pages-for-good` was refused, since 3M tasks need more than its `--sql-memory` of 16M.

### The check of `abacf7c`

**The histories** are in the table. All 101 nights passed `verify`, with 1,616,000 tasks. **The scripts and attacks**, with `CHECK_SEED=34003`: all 129 passed. **The known issues**: all 17 showed, in a run of CI.

**The 135 scripts of old bugs**, on a release build: 132 passed.

| class | script that did not | why |
| --- | --- | --- |
| crash or hang | `foreign-inputs-overrun-memory` | It had 48 elections where it allows 4, at a load average of 200, and took 455 MiB with a limit of 400. A copy that kept its logs failed too, with 42: 28 were hand-overs of stores that were starved of CPU, and the rest look like their returns. Once the other checks had ended, that copy had none, and took 390 MiB |
| other | `first-partition-down-hides-all-files`, `rename-makes-files-unreadable` | They meet `new-name-in-root-needs-first-partition` and `buried-file-has-no-path-in-sql` |

`idle-transactions-fill-stores` passed there, and in five more runs, as did five of its control. The largest store had 463 to 479 MiB of its 480, and 411 to 475 in the control. So it passes narrowly, and the job alone takes more than the 350 that the script counts on.
The five that need forged calls ran again, and behaved as below. The fan-out's largest store took 1,730 MiB.

### The check of `252a270`

**The histories** are in the table. Two scenarios are new: five replicas, and power cuts, full disks and lost disks during a rebuild. In seed 35002 both met [`new-leader-delays-excuse`](bugs/new-leader-delays-excuse.md).
In five, a write waited for 13 s, until the dead store was back. In rebuild, one partition had no leader for 16 s after the disk had room again. For 3 s more it then refused steps that sent to a partition which had been full, and so failed `room`.
The other partitions took as long to learn of the room, but had begun in time.

**The scripts and attacks**, with `CHECK_SEED=35001` at load averages of 55 to 139: all 129 passed.

**The 135 scripts of old bugs**, on the release build: 131 passed. Those that need forged calls were not run.

| class | script that did not | why |
| --- | --- | --- |
| crash or hang | `idle-transactions-fill-stores` | A store refused a file, at a load average of 91. That became the known issue [`idle-transactions-take-the-last-room`](bugs/idle-transactions-take-the-last-room.md) |
| crash or hang | `foreign-inputs-overrun-memory` | It had 23 elections where it allows 4, at a load average of 114, as on `abacf7c`. Its job ended in time, with no rerun or failed query, in 436 MiB. It keeps no logs, so that starved stores handed over is only likely |
| other | `first-partition-down-hides-all-files`, `rename-makes-files-unreadable` | They meet `new-name-in-root-needs-first-partition` and `buried-file-has-no-path-in-sql` |

**Seventeen promises are new** in the list, which the documents had gained or the list had missed. They have 14 new scripts, with 17 cases. Those ran on a development build, and with `CHECK_SEED=35002` on the release build. All passed but these:

| script that failed | why |
| --- | --- |
| `some_folders`, in each of its three runs | **A new bug**: `status` named no store ([`mixed-restore-names-no-store`](bugs/mixed-restore-names-no-store.md)). That demand has moved to the known issue's script. The rest passed in the two runs that came so far |
| `a_handle_never`, as first written | It demanded `ESTALE` for a name that the moved directory did not have, and got `ENOENT`, as on a local disk. That directory now has the name |

`outlast_an_upgrade` also passed from that release build to a development build of format 10. All 17 cases passed on `16786f9`, with `CHECK_SEED=35003`. None of the new scripts has been seen to fail on a build that has the bug which it looks for, except `some_folders`.

**The known issues**, on a development build: all 17 showed, `fifth-death-delays-tasks` only once its script no longer called the binary by one particular name. In a run of CI before, `starved-store-reruns-tasks` had not shown, so it now has four tries.
There `observer-slows-failover` counted as unable to run, though it had come to its last line, with none of its sends saved. Why is not known, and it did not repeat. Its threads now end before it does, and the runner names such a code.

### The check of `09196b0`

This was a release build in format 10, with the fixes since `252a270`. The Python package was a development build.

**The histories** are in the table. `steady` saw 24 new terms in its 20 s, at a load average of 440 to 480. In those seconds the stores logged 24 hand-overs by a store that was starved of CPU, so none is unexplained. It was not run again.

**The scripts and attacks**, with `CHECK_SEED=35004` at load averages of 21 to 477: all 146 passed. The upgrade was from the release build of `252a270`, in format 9.

**The 135 scripts of old bugs**, at load averages of 12 to 60: 132 passed. Those that need forged calls were not run.
The other three meet known issues, as before: `idle-transactions-fill-stores`, `first-partition-down-hides-all-files` and `rename-makes-files-unreadable`. `foreign-inputs-overrun-memory` had no election, at a load average of 16.

**The known issues'** scripts were not part of this run. Each of the 21 counts against its promises.

**The two changed scripts** of the check before were read by somebody who had not changed them.

| script | verdict |
| --- | --- |
| `a_handle_never` | As strict as U5. `ENOENT` is true of the handle's own directory, and the mount's test `moved_directory` demands it in the case that was dropped. A copy that also had that case, and demanded `ESTALE` of every write, passed once |
| `some_folders` | As strict as C23. But the demand that moved became looser: the known issue's script took any store's name, where this one had wanted that of a restored store. Both forms fail while `status` names none |

### The check of `fe4a60e`

This was a release build, with a development build of the Python package. **The histories** are in the table.

**The scripts and attacks**, with `CHECK_SEED=36001` at load averages of 23 to 220: all 146 passed. The upgrade was from the release build of `252a270`, in format 9.
`commands_give_up` is new, since M7 had only a test. Both its cases failed on `252a270`, where `job cancel` hangs, and passed five times on `fe4a60e`.

**The 135 scripts of old bugs**, at load averages of 32 to 167: 132 passed. Those that need forged calls were not run.

| class | script that did not | why |
| --- | --- | --- |
| crash or hang | `foreign-inputs-overrun-memory` | It had 14 elections where it allows 4, at a load average of 65. Its job ended, with no rerun or failed query, in 378 MiB. Three runs that kept their logs had 21, 0 and 0. Of the 21, 17 were hand-overs of a store that was starved of CPU, and the other four went back to such a store |
| other | `first-partition-down-hides-all-files`, `rename-makes-files-unreadable` | They meet `new-name-in-root-needs-first-partition` and `buried-file-has-no-path-in-sql` |

**The known issues.** The scripts of the three that were mended after `09196b0` ran once each, and none showed. Those of the other 19 were not part of this run, and each counts against its promises.
Copies of seven of them followed the README's advice instead:

| known issue | what was done | outcome |
| --- | --- | --- |
| `restart-before-excuse`, `excused-store-cannot-stand-in` | the missing store was started with an empty folder, also where only one other had a write | the file was there |
| `sql-session-stays-with-a-cut-off-store` | eight new sessions, each by a fresh `sql --url` | all were answered |
| `replaced-input-waits-behind-a-stranded-one` | the other job was cancelled | the readers were done at once |
| `buried-file-has-no-path-in-sql` | the directory was moved back | SQL had the path |
| `new-name-in-root-needs-first-partition` | eight directories were made beforehand | six could be written to. The other two were at home on partition 1, which the advice now says |
| `first-readers-of-an-outage-hold-slots` | 32 slots instead of 4, but 200 readers | **the other job still waited for 16 s.** Slots to spare help only if they outnumber the readers |

### The first fixes of format 11

On a development build of `80973ed`, with `CHECK_SEED=36002` at load averages of 27 to 396, all 148 scripts and attacks passed. The upgrade was from the release build of `fe4a60e`, in format 10.
Of the 80 scripts of old bugs that lost data, gave wrong answers or were security holes, 79 passed. A time limit on the whole run ended it before `strangers-leak-store-memory` had a verdict.

### The check of `0302caf`

This was a release build in format 11, with a development build of the Python package. Each part ran once, all at the same time. **The histories** are in the table.

**The scripts and attacks**, with `CHECK_SEED=36101` at load averages of 7 to 209: all 148 passed. The upgrade was from the release build of `fe4a60e`, in format 10.

**The 135 scripts of old bugs**, at load averages of 7 to 209: 132 passed, among them all 80 that lost data, gave wrong answers or were security holes. Those that need forged calls were not run.

| class | script that did not | why |
| --- | --- | --- |
| crash or hang | `foreign-inputs-overrun-memory` | It had 30 elections where it allows 4, at a load average of 104. Its job ended, with no rerun or failed query, in 395 MiB. It keeps no logs, so this run does not show whether they were [hand-overs, as before](bugs/foreign-inputs-overrun-memory.md#its-elections) |
| other | `first-partition-down-hides-all-files`, `rename-makes-files-unreadable` | They meet `new-name-in-root-needs-first-partition` and `buried-file-has-no-path-in-sql`, as before |

**The known issues'** scripts were not part of this run. Each of the 22 counts against its promises, and they account for all 27 that are broken.
Since `fe4a60e`, Q7 holds again. C13, C15 and S2 no longer count as held, because of issues that have been listed since: `two-names-are-one-directory`, `wrong-clock-mistimes-tasks` and `revoked-admin-keeps-a-store`.
C20 passed its own check, `steady`. It counts as broken all the same, since `foreign-inputs-overrun-memory` deals no fault either, and had its elections under load alone.
One more run of that script, at a load average of 13, had none.

**Two of the cluster tests failed once each** on earlier commits of format 11. At a load average of about 360, the tutorial's first `status` found a replica that did not hear its leader, said so, and exited with 1.
And `saves_stay_in_order_and_queries_are_answered…` failed while its eight stores started. Its output was not kept, 39 more starts of such a cluster succeeded, and the cause is unknown.

**SQL** was compared with PostgreSQL at `ae17d99`, with seeds 360000 to 360065: of 56,665 answers none differed, and 3,346 more queries were refused. Two later changes touch sessions and the parser's tokens.

### The check of `f42e708`

The check was repeated after [two](bugs/holds-on-unsure-saves-take-turns.md) [fixes](bugs/dead-link-delays-every-dial.md) for queries across a dead link.
This was a release build in format 11, with a development build of the Python package. Each part ran once, all at the same time. **The histories** are in the table.

**`steady` failed**, and was not run again. With no fault, at a load average of about 60, five of twelve partitions got a new leader.
Each time a store had just logged `this store is starved of CPU; transferring a leadership`, and the new leader led within 20 ms. These are the [hand-overs](bugs/foreign-inputs-overrun-memory.md#its-elections) of `starved-store-reruns-tasks`.
The lie for `steady` changes a sight that was right. There was none, so the run reports that lie as missed.

**The scripts and attacks**, with `CHECK_SEED=36301` at load averages of 79 to 521: all 148 passed. The upgrade was from the release build of `fe4a60e`, in format 10.
The highest load was at the start, left over from a run of CI that had just ended.

**The 135 scripts of old bugs**, at the same loads: 132 passed, among them all 80 that lost data, gave wrong answers or were security holes. Those that need forged calls were not run.

| class | script that did not | why |
| --- | --- | --- |
| crash or hang | `foreign-inputs-overrun-memory` | It had 13 elections where it allows 4, at a load average of 95. Its job ended, with no rerun or failed query. A store took 444 MiB with a limit of 400, where the script allows 600. It keeps no logs, so this run does not show whether the elections were hand-overs |
| other | `first-partition-down-hides-all-files`, `rename-makes-files-unreadable` | They meet `new-name-in-root-needs-first-partition` and `buried-file-has-no-path-in-sql`, as before |

**The known issues'** scripts were not part of this run. Each of the 22 counts against its promises, and they account for all 27 that are broken. Those are the same as at `0302caf`, and C20 is among them.

### The check of `3f090aa`

This was the first run with the repair after an unsafe recovery. It used a development build, with five clusters of the histories and six scripts at a time, beside other builds and tests.
The folders were in memory, so syncs cost nothing. The histories passed. Of the scripts 139 passed and **nine failed**, none by a wrong answer:

| script | how it failed |
| --- | --- |
| `finishes_renews_or_overhears` | Its forged exchange lacked the new field `lent_amounts`, so the refusal that it waits for never came. With that field it passed |
| `full_stores_start_again` | The submission ended over a silent store, and not over memory |
| `a_drained_worker` | It had not five drains and a sound cluster within 60 s |
| `no_query_takes_a_store_down` | A count of 40,000 tasks took over 5 s |
| `many_runaways` | A runaway had not failed after 200 s |
| `many_modest_tasks` | The stores were not full within 60 s |
| `fsspec_leaves` | A client with a timeout of 0.3 s could not connect |
| `files_of_a_transaction` | It had not 20 successes and a sound cluster within 60 s |
| `no_snapshot_shows_out_of_order`, one client | A query failed with `57P03`, since a store did not answer |

The machine's load is the likely cause of the last eight, but this run does not show that.

### The check of `e2eb606f`

It followed [joint moves](joint-moves.md), [laggards](laggards.md), the majority clock and the order of named sends. A model that wrote none of them ran it, in a development build with `--rate 500`,
at load averages of 30 to 570. Most folders were in memory. No confirmed write was lost. Three runs were stopped early to save memory, so `mild`, `quiet` and `forced` have no verdict.

| scenario | seed | calls | faults | verdict |
| --- | --- | --- | --- | --- |
| `mixed`, 3 and 5 stores | 141001 | 402,314 | 34, and 10 changes of members | **Failed** `no-error` with 5 stores: one query of psycopg never returned. All else held. Not run again |
| `outage` | 141002 | 256,579 | 5 | **Failed** `others-go-on` 8 times: each probe named a sender, and so needed a second partition |
| `outage`, with new probes | 141002 | 265,320 | 5 | passed |
| `retired` | 141003 | 96,688 | 1, and 6 changes of members | passed |
| `rebuild` | 141005 | 164,607 | 5 | passed |
| `upgraded`, from `ddf19c2d` | 141004 | 144,559 | 22 | **Failed** four checks by five jobs, which new clients submitted while old workers ran: "expected a sequence of length 16" |
| the same, workers first | 141004 | 166,581 | 22 | **Failed** `no-error` by a mistake in the new probes: the old package refuses `sender=None` |
| the same, with that mended | 141004 | 232,144 | 22 | passed |
| `mixed` for 20 s, `--lies` | 141006 | 44,846 | 2 | Every check held, and 71 lies were caught. The other 20 need other scenarios. Two of those were told in the records above, and caught |
| zones | 141101, 141102 | 44,144 | 20 | passed |
| zones, in an upgrade | 141103, 141104 | 30,506 | 12 | passed |

**The query that hung** began as a store was killed whose packets were being dropped. The likely cause is a lost reset, since the URL of `sql --url` sets no keepalive.
A script that does just this still waited 60 s after the store was back, also at `ddf19c2d`.

**Two checks were replaced.** Each partition now has one probe without a sender, and one that names another probe. `others-go-on` judges each send whose partitions all have a majority.
`upgraded` restarts the workers before the clients, as the runbook does. For these runs it installed the whole new Python package, and not only its library.

**Zones.** Six stores stood in three zones, and eight clients wrote files, registers and mail. At a blind moment of a drain or a rebuild, a zone was killed, cut off or emptied.
In format 14 every partition had a leader without that zone, within 11 s. Both upgrades began with a move at four voters. In two of the four losses among mixed releases, not all leaders were seen
within the 6.5 s that were waited, which was not judged. Few losses can have hit the joint step itself. Each run's checker caught four planted lies.

**Scripts.** `rack-lost-during-a-move-stops-partitions` and `drain-under-load-never-ends` passed once each. `two-wrong-clocks-move-the-clusters-for-good` twice ran out of its 120 s without a verdict,
at load averages of 140 and more, and left no logs. At lower loads it passed, and so did five runs of a copy that prints its progress, in 25 to 46 s.

**Reading** found no way to two leaders or a lost write. `Directory::is_down` still counts half of the list, so a client that gives up early can call a working joint partition down.

### A function fails over an input that is only out of reach

`input-behind-an-outage-fails-function`. In seed 34003, during `old_majority`, a function that had been acknowledged failed for good: "no replica has the bytes of an input". A second one of its job seems to have failed alike. Every file that they could have read was read and replaced afterwards.
The job's results could then not be fetched, so two receipts and one count of its other tasks seemed to be nobody's. That failed `result-once` and `task-serial`.

By hand: a file is saved while store 3 is down, and a function that reads it begins. Store 1 dies, store 2 comes back with an older disk, and store 3 returns. The function reads, and store 1 is back within 2 s. The task has then failed, in its first attempt, and the file is whole.
After 4 s, or with store 1 paused for 3 to 7 s, the task got its result.

The cause is from reading, and `d7f50b2` has the same code. When a majority lacks the bytes and the rest is silent, a reader looks whether the file has changed, and waits if it has not. But [a function's input](../crates/worker/src/kinds/python.rs) is opened with `/` for its path, so it always seems to have changed.
The worker reports a failure. The partition finds the input unchanged, and charges that failure to the task. It [has been fixed since](bugs/input-behind-an-outage-fails-function.md).

### The five that need forged calls

These had never been run on their fixes. Their client was brought to today's protocol, and they ran on `aa0492e`, at load averages of 240 to 490.

| script | at `7d4ea00` | now |
| --- | --- | --- |
| `forged-epoch` | SQL counted 1 file of 4, and then failed | it counts each of 6 at once, also after a restart |
| `poison-entry`, as a submitter and as a worker | a majority died at every start | the call is refused as too large. No store dies in three restarts, and the file is there |
| `observer-crash-loop` | three stores passed 2,000 MiB | its names of 2,000 bytes are refused. With 255 bytes, 996 calls are taken and no store passes 284 MiB. No task runs again |
| `fan-out-blocks-stream` | half of 140,000 tasks never appeared, and other jobs hung | all appear, no stream is blocked, and three other jobs end. The largest store took 1,277 MiB |
| `many-jobs` | 2.2 GB a store, and calls stalled for 450 ms | 269 MiB, and 49 ms at worst |

### A store that was listed too soon

The checker put a new store into the access files before it had joined, which [the runbook](../docs/operations.md#shrinking) forbids. In seed 33002 a wiped store then refused the others as retired, the map's partition waited for it,
and the new store for that partition. The checker now lists a store once it has joined.

### Old files below a moved directory

In seed 33002, four files from long before the unsafe recovery had no path after it, since the directories above them had been moved in the lost time. The runbook allows that: a rename may show neither name.

## The scripts of lost data, with other sizes, timings and five replicas

The thirteen scripts of lost data about bytes, histories and unsafe recoveries were run on a development build of `252a270`, at load averages of up to 140. With five replicas, two stores took the part of each minority.
All 37 variants kept their data. Three first failed in their own set-up. They were mended and run again, two of them with the fixes below.

| script | with five replicas | with three, or one |
| --- | --- | --- |
| `rebuild-deletes-last-good-copy` | 48 MiB; 150 MB, with the laggards excused | 200 kB, with a rebuild after 5 s |
| `lost-tape-counts-as-healed` | 8 MiB; 1 MiB, cut short on stores that were excused | 150 MiB, with no pause |
| `damage-copied-to-follower` | 48 MiB; 100 MB, with the laggards excused | 200 kB, with a pause of 15 s |
| `damaged-file-takes-its-neighbours` | 200 files of 2 kB | 40 of 60 kB, before a checkpoint |
| `one-bit-loses-large-step` | 1,050 and 40 messages of 64 KiB | 3,000 of 3 kB, at once |
| `old-cluster-overwrites-new` | two old folders, also while the others restart | one, after more elections and an excuse |
| `old-folder-after-forcing` | two old folders, also while the others restart | 3 MiB, a lag of 1 s, and an excuse |
| `found-again-on-fresh-disk` | two new disks, with their receipts and without | one without, after a lag of 1 s |
| `store-runs-twice` | at once, and after an excuse | after an excuse; with a later cut |
| `running-client-writes-to-removed-stores` | five replaced by five | after an excuse, and with no pause |
| `only-copy-is-deleted` | does not apply | a bulk partition's manifest; a checkpoint's whole folder |
| `forcing-then-delete-destroys-other-files` | 60 kB; 700 bytes, with the survivors excused | 300 kB, with the survivor excused |
| `upload-across-forcing-is-acknowledged` | parts of 4 MiB; of 1.5 MiB, with three empty folders | of 20 MiB, after an excuse |

Without its receipt a store is bootstrapped again, and then counts as an empty one.
Four random runs of 200 s, three with five replicas, mixed excuses with old and empty folders, lost blob logs, rebuilds and power cuts. They lost none of 3,306 acknowledged writes.

What these did not find, reading and the simulator did: [an unsafe recovery of five passed over the best log](bugs/forcing-passes-over-the-best-log.md), and
[deleting one name of a directory emptied the other](bugs/deleting-one-name-empties-the-other.md).

Of those scripts' faults, the trials deal files that are damaged, cut short or missing, `rot-and-rebuild` and retired stores, always with three replicas. The simulator deals old and empty disks, second bootstraps, twins, retired stores, folders from before an unsafe recovery, and
deletions and uploads across one, with three and five. Neither deals a folder of an earlier cluster, or the loss of every store's blob logs in turn. Tests do.

## Reruns on slow disks

In seed 1008 on `c2c22b6`, a rolling restart left two partitions without a leader for so long that workers
stopped their tasks, and 170 ran again. Nothing was lost. The election took three terms, which `5e19a08` has fixed; the seed then passed, but nothing makes the disks that slow again.

## An observer on a starved machine

Seed 31021, at a load average of 200, had a stall of 8.0 s, and a reassignment of 10.4 s whose leader had died too. The partitions that the observer loads took 1.1 to 2.5 s to get a new leader, and the others 0.15 s.
To compare, seed 31061 killed 12 leaders with and without the observer, side by side at a load average of 500. The median stall was 6.1 s against 1.3 s, and the longest 10.2 s against 3.1 s.

That does not yet blame the stores. The observer and the proxies run in the trial's own process, which found itself slow 92 times against 11.

Both seeds were then run with and without the observer, with 14 faults of any kind, each trial alone on a machine of 8 cores, in the same development build. All four passed.
But the observer lengthened every stall: the longest went from 1.2 to 2.2 s and from 1.5 to 2.2 s, and the one after a leader's death from 0.06 to 0.72 s. So its load does slow a failover,
probably because a new leader first runs the lookups since the last delta. A fixed limit on their rate would not bind on a starved machine, where they are slow anyway. They would need a share of the partition's time.

## Four scripts on a starved machine

All four failed at load averages of 250 to 670, where a small query took up to 3 s. None was run again, and none has been mended.

| script | what it saw |
| --- | --- |
| `one_store_after_another`, both variants | Reassignments of 17.2 s and 10.6 s. In the first, an election ended 3.2 s after all stores were awake again |
| `no_query` | A count of 40,000 tasks ran into the script's limit of 5 s, just after a greedy query. No store died |
| `a_killed_receive` | Only 12 messages were printed before the kills, and it demands 20. The kept folder had the other 220, in order |

## Reading by guessing checksums

`Fetch` serves any range of a blob log to whoever knows its CRC-32. With a worker's file, and again with an observer's, we asked for one byte at a time with each of the 256 checksums.
That gave the first 64 bytes of a task's message in about 2 s. A value of over 64 KiB should need no guess, since any role may call `LocateBlocks` and uploads are numbered in order. That was not tried.

To serve only whole extents would not do: 32 bits can be guessed, and `LocateBlocks` would remain. Such bytes need to be encrypted under a key that comes with the lease, or to have a long secret that the store checks.
They [are now encrypted](private-content.md).

## A pause that had not begun

`fsspec_leaves` once got an answer while two stores of three were paused. SIGSTOP returns at once, and a process runs on until one of its threads has been scheduled to take the signal.
At a load average of 500 that took 42 ms at the median, and up to 319 ms. Just after the signal, 4 looks of 116 were answered, within 7 ms, and after three of them 36 threads of a paused store had still not stopped.
Once the harness waited for the stop, none of 116 was. The attacks that time their pauses still count from the signal.

## Planted bugs

Two of the simulator's bugs were planted by hand in a release build. `WriteLockedName` gave 100 complaints about readers and duels in 4 faults (seed 12901).
`DeltaOlderTables` showed nothing in 16 faults of all kinds (12902). In 20 slowdowns, kills, pauses and cuts (12903) it gave three divergences, which no other check noticed.
