# Open work

What is left of the fixes and the speed work for format 15.

## First

1. **Have testers try what only its authors have.** The cases are where each author expects it to break.
   - [Slow and sick machines](slow-machines.md): false verdicts among unequal machines or after a zone's cut, tasks that only the slow machine can run, a drain of a resting worker, `runs_once`, and a loaded scratch disk.
   - [Saving without slots](saving-without-slots.md), few partitions for a heavy job, and [passing](passing.md), with programs and functions: shares beside a job on all partitions, workers that join later, and held or fenced sessions.
   - [Eased entries](toil.md): chores that race a retry or a cancellation, and the runaway rule on a sound job with little disk.
   - [Strained stores](strained-stores.md): a slow disk under a loaded leader, and a chain beside a saturated night.
   - [Batches](batches.md) beside a holder that stalls or dies, with two zones too. [Ranks](ranks.md) as holders come and go. [Trains](the-wire.md) on lossy links.
   - The fixes for the 14 finds below: Python's imported objects, teams' realms, linked lineage, `57P01` and wide tasks. Also the sync after holes, and the restore beside idle workers.
   - Nobody has tried a leap of the wall clock under a call, `--run-as`, Landlock or `node_history` since their fixes.
2. **Trace what [240 machines](runs/true-bytes-on-machines.md#240-machines) showed with no fault:** reruns, holders that are called slow, changes of leader, and few local reads among 120 jobs.
3. **Bring back the four scripts of sick scratch disks and process ids as checks.** Their tests use a mock, and would pass if `sandbox/src/examination.rs` did nothing. [The review](changed-tests.md) lists five more gaps.
4. The teams' ceilings on slots have had no attempt. They are six of [the known issues](../README.md#known-issues).
5. Before the release, record format 15's real folders, and pin its fixture.

## Speed

[The runs](runs/true-bytes-on-machines.md) have the figures, and what stands in the way. **Bold** marks a miss. Rows that are not here stand as [in format 14](targets-of-format-14.md).

| against `e2210dd9` | must reach | latest |
| --- | --- | --- |
| the bytes run: a fair night; `generate bytes` | 1.4 times | 1.45 to 1.56; **1.37** to 1.54 |
| packets a task; CPU of holder and worker; of the machine | | 26; 6.2 ms; 14 ms. The goals are 15, 4 and 9 |
| bytes sent for each byte: that night; a shuffle | no more | 1.43 for 1.70; 1.61 for 1.63 |
| one link at 100 Mbit/s | 1.3 times the calm run | 1.01 to 1.17 |
| a machine among 240, over one among 32 | 0.9 | 1.17, in one pair of runs, both at half the speed of a smaller cluster |
| the whole night | run | **17.9 million tasks and 13.6 TB**, at 22,300 a second on 240 machines. Verified, but with 559 reruns |
| sixteen stores | `ddf19c2d`'s rate | **0.76** in the one last pair, and the cause is not found |
| elections and reruns with no fault | none | **some**, on sixteen stores and on 240 machines |
| the night on one machine, reused names, a shuffle | no less | level, [before the last merges](runs/cost-of-the-fixes.md) |
| real tasks | within a tenth | no gain. **`sort` of 4 kB was 7 to 13% slower**, on a noisy machine |

The best lead for sixteen stores is [to let submitters hold back at 120 ms](spikes/lateness-switches.patch), not 40: 251,000 a second for 219,000, in one run. The bad night and the sick night have not run.
Of the collapses, wide senders and the shuffled job are only narrowed, the fix for endless spawns has not met its script, and a restart of all stores and slow disks had no attempt.

## Losses, wrong answers and holes

| name | state |
| --- | --- |
| `deletion-hides-a-replacement` | Three designs failed on paper. No code was tried: [its file](bugs/deletion-hides-a-replacement.md) |
| `second-admins-restore-undoes-a-revocation` | New. No code was tried: [its file](bugs/second-admins-restore-undoes-a-revocation.md) |
| `imported-object-may-be-two`, `modules-hook-lacks-keywords` | What is left of [the fixes](copying-classes.md) of how Python's objects travel |
| `task-from-before-any-directory-stays-open` | What is left of the teams' realms: [its file](bugs/task-from-before-any-directory-stays-open.md) |
| `preempted-reader-may-see-padding`, `live-pid-lock-looks-stale`, `copied-credential-not-hidden`, `retired-stores-revive`, `directory-lock-covers-only-the-mount` | No new attempt. [The earlier ones](targets-of-format-14.md#losses-and-wrong-answers) |

[Seventeen leads](open-leads.md#data-may-be-lost-or-an-answer-wrong) may lose data or answer wrongly, and have no script. Most are what a fix has left of its bug. One is a power cut on ext4 without a journal.
Of [the holes](open-leads.md#somebody-may-get-in), `slurm-user-name-is-believed` showed in one try, and has no fix or script. Eight others were only read, and still need a real try.
Six older cases were judged no bug, since [a shell or a process pool does the same](like-a-pool.md).

## The scripts

Models that had not written `e2210dd9` left 168 scripts. 140 of their bugs were fixed at `58d79661`, and more of those on sick machines and limits since. The README lists the rest. One of them answers wrongly, and none loses data.

The 83 scripts of classes 1 to 3 ran on a debug build from before the speed work: 81 right, 1 wrong (`deletion-hides-a-replacement`), and 1 without a verdict. Those of classes 4 and 5 ran only on their fixers' own builds.

| fixed, but not right | why |
| --- | --- |
| `resize-crowds-one-zone` | It leaves a store down until that is excused, and then takes two of four voters for a majority. A copy that counts all replicas finds no crowded partition. Nobody else has checked that |
| `deleted-empty-object-becomes-a-folder` | Its set-up waits for requests that are no longer sent. `test_a_listing_passes_only_for_what_it_is` has the case |

The 225 scripts of earlier bugs have not run on this code.

## The testers' finds

| testers, all models | losses | wrong answers | holes | hangs | other | caused by a fix | open |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three, of `97928c34`, before the fixes | 2 | 13 | 1 | 2 | 10 | | 4, and a part of one |
| two, of the first fixes | 1 | 4 | 0 | 1 | 7 | 10 | 1 |
| one, of the other fixes, at `58d79661` | 0 | 8 | 3 | 0 | 3 | 6 | parts of 3 |
| one, of the faster saving | 1 | 0 | 0 | 0 | 0 | 0 | a narrow window |

[The recorded check](runs/check-at-97928c34.md) had 1,060,052 calls, 8.7 million verified tasks and 207 faults, and found no loss or wrong answer. It came before the fixes.

## Tests

- Most tests of the speed work ran once or twice, and not without their change. Two of the simulator's stories of sickness were loosened after they first failed, and nobody has shown that they were wrong: [the review](changed-tests.md).
- The new dependency `io-uring` has not been through `scripts/audit`.
- The cluster tests ran twice in full on a machine with a load of over 100, and not ten times. The first run found one race, in the test of format 14's backup, which now waits for its holders. The second passed whole.
- Many new tests ran twenty times, but not all: those of large jobs, backups, outside data and the testers' finds ran once to 14 times. Not each was run without its fix. Where it was, its bug's file says so.
- `checks/test_mail.py::test_a_killed_receive_loses_no_message` failed once at a load of 120, with 3 of 20 messages printed. The histories and attacks have not run on the fixes.
- [A review](changed-tests.md#the-changes-since-e2210dd9) found seven changed tests looser, and gives a remedy for each. Five are left: `57P02` in the checks, `register`, the simulator's full disk, the ageing of lineage, and placement in format 14.
  [Three later changes](changed-tests.md#three-later-changes) were read by another model. The simulator now lets one kind of write wait longer.
- It also judged [eight older checks](changed-tests.md#eight-checks-that-had-become-weaker-before-e2210dd9). One is stricter than it was, and seven have remedies that are not applied. The simulator's seed 6 has not been replayed.
- The simulator has programs and exports only as one story, without `--reuse`.
- `checks/PROMISES.md` has three more promises as narrowed: J54, P32 and Q21. Its "mended" rests on no recorded run.

## The manual

A model that followed it found twelve wrong statements. Three have not been checked again: that an export with the same bytes leaves its readers reused, what lineage sees of a moved folder or a link, and the tutorial's first `status` right after the README's pipeline.

## What the fixes cost

[Ten rows](runs/cost-of-the-fixes.md) of nights, programs and functions lost nothing to them. These others were not timed on a quiet machine with a release build.

- Where no holder can be spared, a slow one sets the pace of large writes. A paused one stalls them for 1.2 to 1.5 s, or 3 s on full links, against 0.3 s.
- A query that has run for over 250 ms fails with `57P02` if a store that works on it dies. It used to begin again.
- While scratch room is short, clearing a folder delays the result.
- A synchronous append on a mount takes a commit. A lone rank of `srun` prints through a pipe: 1 GiB took 1.6 s in a debug build, against 0.3 s in a release build.
- [URLs](claims-on-urls.md) take more lookups, and receipts stay for every object. A disk's input that is younger than 20 ms is waited for. Python's dependants no longer overlap with an export.
- On a slow link, expired calls send their bytes again: a tree took 30 to 70% more.
- A congested sender comes back up to a tick late. `status` reads the map from each partition, and a page from each holder's disk.
