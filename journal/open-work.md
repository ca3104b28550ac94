# Open work

What is left of the fixes and the speed work for format 15.

## First

1. **Play the bad night and the sick night again.** [The latest run of each](runs/bad-and-sick-nights.md) missed its targets, and the fixes since have not run on machines. Seed 12 puts the slow disk on a store with every partition, [which fell behind](bugs/laggard-is-sent-too-much.md).
2. **Have testers try what only its authors have.**
   - The second fixes of Python's [imported objects and registries](bugs/fixes-of-registries-and-imports-missed-and-refused.md), which go by names in the code and may refuse plain use, and of [temporary outputs that a later job takes over](bugs/merge-lacks-a-file-taken-for-temporary.md).
   - [Sessions that never hear of their leases](bugs/worker-keeps-leases-that-it-never-hears-of.md), on thin links and under overload. [A zone's cut](bugs/zone-cut-returns-tasks.md), with two zones too. [Many zones](bugs/many-zones-leave-holders-empty.md).
   - [Stuck programs](bugs/hung-device-keeps-its-tasks-for-ever.md), and the examination's direct write on a busy disk. [Stuttering disks](bugs/stuttering-disk-keeps-its-leaderships.md). [Blind workers](bugs/two-blind-workers-stop-all-readers.md) beside a file that really is lost.
   - [What a follower that is behind is sent](bugs/laggard-is-sent-too-much.md), on lossy links too, and the larger batches on a slow disk.
   - The rule for runaway spawns, and those for slow machines, in their last forms. Parked calls on [slow links](bugs/tree-put-gives-up-on-a-slow-link.md), under pauses.
   - Nobody has tried a leap of a worker's wall clock, a job of millions of tasks beside faults, full holders, or Nextflow, Cromwell and Toil on this code.
3. **For the release:** record format 15's real folders and pin its fixture, repeat the recorded check on a quiet machine, time the final build against `e2210dd9` and `a01566d`, run `scripts/known-issues` and `scripts/audit`, and try the README in a fresh clone, from a wheel and from a git URL.
   The changelog, the README's figures and [the benchmarks](../docs/benchmarks.md) are written, from builds before the last fixes.

## Speed

**Bold** marks a miss. Rows that are not here stand as [in format 14](targets-of-format-14.md). The runs are [of the bytes](runs/true-bytes-on-machines.md), [on one machine](runs/format-15-on-one-machine.md), [of the bad and sick nights](runs/bad-and-sick-nights.md), and [of nights in a row](runs/nights-in-a-row.md).

| against `e2210dd9` | must reach | latest |
| --- | --- | --- |
| the bytes run: a fair night; `generate bytes` | 1.4 times | 1.45 to 1.56; **1.37** to 1.54 |
| packets a task; CPU of holder and worker; of the machine | | 26; 6.2 ms; 14 ms. The goals are 15, 4 and 9 |
| bytes sent for each byte: that night; a shuffle | no more | 1.43 for 1.70; 1.61 for 1.63 |
| one link at 100 Mbit/s | 1.3 times the calm run | 1.01 to 1.17, before the verdicts on slow machines became more patient |
| a machine among 240, over one among 32 | 0.9 | 1.17, in one pair of runs, both at half the speed of a smaller cluster |
| the whole night | run | **17.9 million tasks and 13.6 TB**, at 22,300 a second on 240 machines. Verified, but with 559 reruns |
| sixteen stores | `ddf19c2d`'s rate | **0.76** in the one last pair, and the cause is not found |
| elections and reruns with no fault | none | **Leaderships still move** on busy stores, [about 0.4 times as often](bugs/leaders-change-with-no-fault.md) |
| the night on one machine; its shapes | no less | 1.05; `all-to-all` **0.91**, and the others 1.0 to 3.4 |
| real programs and functions | within a tenth | 0.95 to 1.18. The graph was slower in five of six pairs |
| the bad night: its end; longest stall; reruns | 25%; 2 s; none | 1.6%; 1.4 s; none, with one seed. **26%; 39.7 s; 7,540**, with another |
| the sick night: its end; failed tasks; sick machines named | 25%; none; all | **30%**, and then **never**; none; all |
| thirty small nights under a tight memory limit | four conditions | all four hold |
| three nights of 40 million | likewise | **Only six million each ran.** The one that waits behind one task **stalled for 9.4 s, and reran 15,960** |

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
| `changed-private-attribute-goes-unnoticed` | wrong | It is what [three rounds of fixes](copying-classes.md) of Python's imported objects have left |
| `copied-credential-not-hidden`, `slurm-user-name-is-believed` | hole | Each is mended for one case |
| `program-from-before-any-directory-reads-teams`, `cleaned-scratch-shows-briefly` | hole | Designs on paper. No code |

[Thirteen leads](open-leads.md#data-may-be-lost-or-an-answer-wrong) may lose data or answer wrongly, and have no script.
Eleven more showed in a try, and [were settled](leads-settled.md) with no change of code: seven holes, a killed command that takes effect later, a refused `>`, a touched output, and an edited object that `fs get` skips. For five of them the manual gained a sentence, which is no fix. [The promises](../checks/PROMISES.md) count them as broken where they break one.
Six older cases were judged no bug, since [a shell or a process pool does the same](like-a-pool.md).

## Work that stops or repeats

| name | state |
| --- | --- |
| `restart-of-stores-loses-live-workers` | A fix weakened the promise of 10 s, and gained nothing in release builds. It was undone |
| `slow-disks-rerun-tasks` | Three more designs failed on paper. No code |
| `released-night-stalls-tight-stores`, `shuffled-job-stalls-stores-short-of-memory` | The first is new, and had no attempt. The second still shows |
| `takeover-fails-an-unrelated-job`, `failed-runaway-fills-a-nearly-full-disk` | What two fixes have left. A fix caused the first |
| `short-tasks-use-little-of-a-teams-ceiling` | An attempt failed. Six other bugs of ceilings are fixed |

The README's other known issues had no new attempt. `wide-senders-double-a-stores-memory` is closed, but two of five runs were still over a quarter above the limit.

## The scripts

Models that had not written `e2210dd9` left 168 scripts, and earlier ones 225. Those of classes 1 to 3 ran on a release build of `ae769f58`. Those of classes 4 and 5 ran only on their fixers' own builds.

| scripts | right | the others |
| --- | --- | --- |
| 83, of `e2210dd9` | 81 | `deletion-hides-a-replacement` has since been fixed. The set-up of `deleted-empty-object-becomes-a-folder` waits for requests that are no longer sent, and `test_a_listing_passes_only_for_what_it_is` has its case |
| 146, earlier | 135 | Two are known issues. Seven lacked an old build or a workflow engine. `temporary-goes-after-a-store-has-joined` meets a refusal, and the set-up of `function-writes-to-the-default-cluster` meets the new error for a failure that nobody has read |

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

[The latest recorded check](runs/check-at-ae769f58.md) found no loss or wrong answer, at a light load.

## Tests

- CI failed once for [a lock that a child process kept](bugs/dropped-folder-stays-locked.md). Before that fix, the small tests passed 12 rounds at loads of 90 to 370. The cluster tests ran twice under load, not ten times, and neither run ended. The first ran out of time. In the second, two tests of `--run-as` waited for ever, since we had given them a temporary folder that was closed to `nobody`. 935 of 971 and 986 of 990 had passed, and only a check of links had failed. A full run of CI then found [two tests that fail by chance](changed-tests.md#two-tests-that-failed-by-chance-at-963b5dfb).
- Many new tests of these fixes ran twenty times, but few ran without their fix. Where one did, its bug's file says so. The scenario of the unreached ceiling passes on the old code too.
- The trials' pulses now also name a sender, under the limit of 8 s. Such a send has once taken 11.7 s on an overloaded machine.
- The test of a hung device is run only by hand, since it can stall any process on the machine.
- [The review of changed tests](changed-tests.md) says which remedies are applied. The simulator still forces out no store that has one of two copies, its seed 6 has not been replayed, and CI does not run the known issues' scripts.
- `checks/test_mail.py::test_a_killed_receive_loses_no_message` failed once at a load of 120, with 3 of 20 messages printed. The attacks have not run on the fixes.
- The simulator has programs and exports only as one story, without `--reuse`.
- The new dependency `io-uring` has not been through `scripts/audit`.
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
- A task that names an imported array of 40 MB, which its module uses too, takes 50 ms of CPU for 6.
- A sound job that spawns many tasks fails sooner on a tight disk, since its tasks count twice. A store with a backlog acknowledges in steps of up to half a second.
- While a partition is down, Python's `close()` waits, and a job that has taken over a failed job's temporary outputs cannot end.
