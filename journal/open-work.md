# Open work

What is left after release 0.3.0, of format 15.

## First

1. **Python's imported objects and registries have had five rounds of fixes, and each has left or made wrong answers.** Five are open, beside a slowdown of 200 times. The rules go by names in the code, and so guess. A design that sends no copy of a module's object, or only copies, would end the family.
2. **The bad night still stalls for 2 to 3.9 s** where every commit needs the slow disk. [The causes](runs/last-bad-and-sick-nights.md#the-bad-night) are inferred from logs, and none is fixed. Ten ports that drop large packets make the sick night 44% late.
3. **Have testers try what only its authors have.**
   - [A leaving thread's interpreters](bugs/leaving-thread-kills-anothers-function.md), [the hidden keeper](bugs/hidden-keeper-is-missed.md), the error of a full mailbox on a long link, and the last mark of [the cluster's folder](bugs/two-folders-pass-for-the-clusters.md). These came after the repeated check.
   - [Workers behind such ports](bugs/deaf-worker-keeps-taking-tasks.md), which have only run on machines, by their author. Hung devices. Uploads that wait for full holders. Inputs on a real file server.
4. **Try the two new leads about deadlines**, `outage-does-not-age-a-parked-call` and `shortest-lifetime-outlasts-a-hasty-caller`. Each could let a command that has given up undo later work. There was no time to reproduce them.
5. With the next format, name this release in `scripts/old-release`.

## Speed

**Bold** marks a miss. Rows that are not here stand as [in format 14](targets-of-format-14.md). The runs are [of the bytes](runs/true-bytes-on-machines.md), [on one machine](runs/format-15-on-one-machine.md), [of the bad and sick nights](runs/bad-and-sick-nights.md), [of the last ones](runs/last-bad-and-sick-nights.md), and [of nights in a row](runs/nights-in-a-row.md). The bytes were not timed on machines again after the last two rounds of fixes.

| against `e2210dd9` | must reach | latest |
| --- | --- | --- |
| the bytes run: a fair night; `generate bytes` | 1.4 times | 1.45 to 1.56; **1.37** to 1.54 |
| packets a task; CPU of holder and worker; of the machine | | 26; 6.2 ms; 14 ms. The goals are 15, 4 and 9 |
| bytes sent for each byte: that night; a shuffle | no more | 1.43 for 1.70; 1.61 for 1.63 |
| one link at 100 Mbit/s | 1.3 times the calm run | 1.01 to 1.17, before the verdicts on slow machines became more patient |
| a machine among 240, over one among 32 | 0.9 | 1.17, in one pair of runs, both at half the speed of a smaller cluster |
| the whole night | run | **17.9 million tasks and 13.6 TB**, at 22,300 a second on 240 machines. Verified, but with 559 reruns |
| sixteen stores | `ddf19c2d`'s rate | 1.09 of `e2210dd9`'s. Against `ddf19c2d`, an earlier build made **0.76** in one pair, and the cause is not found |
| elections and reruns with no fault | none | **Leaderships still move** on busy stores, [about 0.4 times as often](bugs/leaders-change-with-no-fault.md) |
| the night on one machine; its shapes | no less | 1.3 on a noisy host, and 2.4 times `a01566d`; `skewed-shuffle` **0.82**, `all-to-all` **0.92**, `sky-survey` **0.93**, and the others 1.0 and 3.9. None of the losses is traced |
| real programs and functions | within a tenth | **0.83** to 1.0 by the medians, on that host. Without its worst round, empty functions lose 6 to 7% and the graph 4%, and programs nothing against `xargs` |
| the bad night: its end; longest stall; reruns | 25%; 2 s; none | 19%; **2.5 s**; none. Before the last fixes 20% and 11%; **2.01 and 3.9 s**; none |
| the sick night: its end; failed tasks; sick machines named | 25%; none; all | 6.9%; none; all. Before the last fixes 2.6% and **41%** |
| thirty small nights under a tight memory limit | four conditions | all four hold |
| three nights of 40 million | likewise | **Only six million each ran.** The one that waits behind one task **stalled for 9.4 s, and reran 15,960**. After [a fix](bugs/sweeps-pack-what-every-entry-needs.md), a smaller one **still stalls for 5 s**, with no rerun |

No bad or sick night lasted ten minutes, since the stores' disks do not hold that. The best lead for sixteen stores is [to let submitters hold back at 120 ms](spikes/lateness-switches.patch), not 40: 251,000 a second for 219,000, in one run.

## Losses, wrong answers and holes

[The README](../README.md#known-issues) describes each.

| name | class | what was tried |
| --- | --- | --- |
| `no-journal-loses-a-changing-file` | loss | A plain append has the same window as a hole, and growing the file beforehand [holds only to 340 extents](bugs/open/no-journal-loses-a-changing-file.md) |
| `retired-stores-revive` | loss | Nothing new. [The earlier attempts](targets-of-format-14.md#losses-and-wrong-answers) |
| `preempted-reader-may-see-padding`, `live-pid-lock-looks-stale`, `directory-lock-covers-only-the-mount` | wrong | Likewise |
| `fast-clock-adds-a-line` | wrong | It was a lead, and now has a script. No new code |
| `same-bytes-mix-two-runs-lineage` | wrong | Designs on paper. No code |
| `changed-private-attribute-goes-unnoticed`, `import-inside-a-function-gives-a-copy`, `installed-hook-lacks-keywords`, `results-class-is-in-no-registry`, `unforeseen-import-misses-a-change` | wrong | They are what [the rounds of fixes](copying-classes.md) of Python's imported objects and registries have left |
| `walk-from-a-link-misses-early-readers` | wrong | A fix caused it, and one attempt mended only the rows |
| `restore-believes-an-old-list` | hole | No fact shows that a copy is old |
| `copied-credential-not-hidden`, `slurm-user-name-is-believed` | hole | Each is mended for one case |
| `program-from-before-any-directory-reads-teams`, `cleaned-scratch-shows-briefly` | hole | Designs on paper. No code |

[Five leads](open-leads.md#data-may-be-lost-or-an-answer-wrong) may lose data or answer wrongly, and have no script. Of ten others that got a real try last, all showed: eight are fixed, and two are known issues.
Eleven more showed in a try, and [were settled](leads-settled.md) with no change of code: seven holes, a killed command that takes effect later, a refused `>`, a touched output, and an edited object that `fs get` skips. For five of them the manual gained a sentence, which is no fix. [The promises](../checks/PROMISES.md) count them as broken where they break one.
Six older cases were judged no bug, since [a shell or a process pool does the same](like-a-pool.md).

## Work that stops or repeats

| name | state |
| --- | --- |
| `restart-of-stores-loses-live-workers` | A fix weakened the promise of 10 s, and gained nothing in release builds. It was undone |
| `slow-disks-rerun-tasks` | Three more designs failed on paper. No code |
| `released-night-stalls-tight-stores`, `shuffled-job-stalls-stores-short-of-memory` | The first is narrowed. The second has passed twice since, which proves nothing |
| `takeover-fails-an-unrelated-job` | It now takes over 32 temporary outputs. But then it also fails an unrelated job's listings, which is the price of ending a wrong answer |
| `runaway-with-large-arguments-fills-the-disk` | Counting them failed a sound job |
| `sound-worker-rests-after-stalls`, `reader-of-slow-holders-is-called-slow`, `imported-table-slows-each-task` | Fixes of this round caused them. No code |
| `large-assignments-livelock-a-thin-link`, `hook-with-required-keyword-fails`, `lost-blocks-show-late` | No code |
| `tree-put-fails-under-pauses` | Fixed where there is no fault |
| `short-tasks-use-little-of-a-teams-ceiling` | An attempt failed. Six other bugs of ceilings are fixed |

The README's other known issues had no new attempt. `wide-senders-double-a-stores-memory` is closed, but two of five runs were still over a quarter above the limit.

## The scripts

Models that had not written `e2210dd9` left 168 scripts, and earlier ones 225. [All ran before the release](runs/checks-of-the-release.md#the-scripts-of-earlier-bugs), which has the exceptions.

`resize-crowds-one-zone` leaves a store down until that is excused, and then takes two of four voters for a majority. A copy that counts all replicas finds no crowded partition. Nobody else has checked that.

## The testers' finds

| testers, all models | losses | wrong answers | holes | hangs | other | caused by this round's changes | open |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three, of `97928c34`, before the fixes | 2 | 13 | 1 | 2 | 10 | | see the README |
| two, of the first fixes | 1 | 4 | 0 | 1 | 7 | 10 | likewise |
| one, of the other fixes, at `58d79661` | 0 | 8 | 3 | 0 | 3 | 6 | parts of 2 |
| one, of the faster saving | 1 | 0 | 0 | 0 | 0 | 0 | 1 |
| three, of `ae769f58`, one of them at the limits | 0 | 10 | 0 | 3 | 10 | 11 | 1 |
| two, of the fixes of those | 0 | 4 | 1 | 4 | 6 | 6 | parts of 3 |
| three, of `da5e6f05`, one of them at the limits | 1 | 8 | 3 | 3 | 6 | 8 | 4, and parts of 2 |
| two, of the fixes of those | 0 | 5 | 1 | 2 | 9 | 15 | 7 |
| one, who repeated the record at `e56ae334` | 0 | 0 | 0 | 0 | 1 | 0 | 0 |

[The latest recorded check](runs/checks-of-the-release.md) found no loss or wrong answer. **Every group of testers has found new bugs**, so there are more.

## Tests

- CI failed once for [a lock that a child process kept](bugs/dropped-folder-stays-locked.md). Before that fix, the small tests passed 12 rounds at loads of 90 to 370. The cluster tests ran twice under load, not ten times, and neither run ended. The first ran out of time. In the second, two tests of `--run-as` waited for ever, since we had given them a temporary folder that was closed to `nobody`. 935 of 971 and 986 of 990 had passed, and only a check of links had failed. A full run of CI then found [two tests that fail by chance](changed-tests.md#two-tests-that-failed-by-chance-at-963b5dfb).
- A third run of the cluster tests, at loads of 100 to 530, ended: 988 of 989 passed, and the other showed [a real bug](bugs/hidden-keeper-is-missed.md). `test_an_idle_worker_exits_but_not_a_busy_one` failed once with a refused connection, and then passed 23 times. Another run of pytest may have deleted its folder.
- Of the last fixes' tests, those of the driver, the revocations, the examination, the deaf worker and the leaving thread did not run twenty times. Those of the revocations, the examination, the hidden keeper, the leaving thread and two of the driver's did not run without their fix. [The limit on a runaway's arguments](bugs/runaway-with-arguments-fills-the-disk.md) and [`up`'s wait](bugs/up-waits-without-initial-stores.md) have no test.
- Two testers read every changed test of the last fixes, and found them as strict. But the test of a nearly full disk uses ballast, where its script had a real runaway. That case is now the control of `runaway-with-large-arguments-fills-the-disk`.
- The judge that found [the missed looks](bugs/look-misses-a-given-up-change.md) is not in `checks/histories`.
- Many new tests of these fixes ran twenty times, but few ran without their fix. Where one did, its bug's file says so. The scenario of the unreached ceiling passes on the old code too.
- The trials' pulses now also name a sender, under the limit of 8 s. Such a send has once taken 11.7 s on an overloaded machine.
- The test of a hung device is run only by hand, since it can stall any process on the machine.
- [The review of changed tests](changed-tests.md) says which remedies are applied. The simulator still forces out no store that has one of two copies, its seed 6 has not been replayed, and CI does not run the known issues' scripts.
- `checks/test_mail.py::test_a_killed_receive_loses_no_message` failed once at a load of 120, with 3 of 20 messages printed. The attacks have not run on the fixes.
- The simulator has programs and exports only as one story, without `--reuse`.
- What a browser showed of the dashboard has had no new look.

## What the fixes cost

[Ten rows](runs/cost-of-the-fixes.md) of nights, programs and functions lost nothing to the first fixes. These others were not timed on a quiet machine with a release build.

- Where no holder can be spared, a slow one sets the pace of large writes. A paused one stalls them for 1.2 to 1.5 s, or 3 s on full links, against 0.3 s.
- A query that has run for over 250 ms fails with `57P02` if a store that works on it dies. It used to begin again.
- While scratch room is short, clearing a folder delays the result.
- A synchronous append on a mount takes a commit. A lone rank of `srun` prints through a pipe: 1 GiB took 1.6 s in a debug build, against 0.3 s in a release build.
- [URLs](claims-on-urls.md) take more lookups, and receipts stay for every object. A disk's input that is younger than 20 ms is waited for, and one on tmpfs is not cached. Python's dependants no longer overlap with an export.
- On a slow link, expired calls send their bytes again: a tree took 30 to 70% more.
- A congested sender comes back up to a tick late. `status` reads the map from each partition, and a page from each holder's disk.
- A link that was quick before is found slow after 6.4 s, not 1.6. A busy store whose disk adds 80 ms leads for 7.5 s, not 1.5.
- Tasks that have been ready for 3 s are no longer passed, so a deep backlog reads less locally.
- A function that names `pickle.load` imports the modules of its imported constants. A thousand tasks with two decorated classes in a registry of 200 take 3.4 s for 0.8.
- Reads wait while a partition's commits take over a second, so `status` is slow and `job list` fails while all disks stall.
- Stores that are short of memory use 8 to 26% more CPU. Queries can take twice `--sql-memory`. Large inputs on tmpfs take 1.4 times as long.
- A sound job that spawns many tasks fails sooner on a tight disk, since its tasks count twice. A store with a backlog acknowledges in steps of up to half a second.
- While a partition is down, Python's `close()` waits, and a job that has taken over a failed job's temporary outputs cannot end.
