# Open work

What is left of the fixes for format 15. No speed has been measured since `e2210dd9`, so [its targets and misses](targets-of-format-14.md) stand.

## First

1. **Have a tester try these fixes.** Nobody but their authors has:
   - all of the stores' and holders': read-back, placement, rebuilds, grown clusters and clocks. Try large writes beside a paused, cut or slow holder, with two zones too. Those now wait until a lost zone is called silent, which is near the promised 8 s, and was not timed.
   - all of teams', lineage's and the dashboard's, above all the hiding of tasks and inputs, and `57P02`.
   - how Python's classes and globals travel, scratch room, turns of wide tasks, and time limits.
   - the fixes for the thirteen finds of the second testers, the lookups' shared timeout, `job rm`, and the mailbox's mark.
2. **Time the fixes against `e2210dd9`.** See [their costs](#what-the-fixes-cost). Every call now has a deadline, inputs that enter the cache are synced, and exports make more lookups.
3. **Sick machines and the teams' ceilings on slots have had no attempt.** They are 11 and 6 of [the known issues](../README.md#known-issues). The simulator has no sick workers.
4. Before the release, record format 15's real folders, and pin its fixture.

## Losses, wrong answers and holes

| name | state |
| --- | --- |
| `deletion-hides-a-replacement` | Three designs failed on paper. No code was tried: [its file](bugs/open/deletion-hides-a-replacement.md) |
| `second-admins-restore-undoes-a-revocation` | New. No code was tried: [its file](bugs/open/second-admins-restore-undoes-a-revocation.md) |
| `large-imported-object-is-two` | New. It is what is left of [a fix](copying-classes.md) |
| `preempted-reader-may-see-padding`, `live-pid-lock-looks-stale`, `copied-credential-not-hidden`, `retired-stores-revive`, `directory-lock-covers-only-the-mount` | No new attempt. [The earlier ones](targets-of-format-14.md#losses-and-wrong-answers) |

[Fifteen leads](open-leads.md#data-may-be-lost-or-an-answer-wrong) may lose data or answer wrongly, and have no script. Most are what a fix has left of its bug.
Of [the holes](open-leads.md#somebody-may-get-in), `slurm-user-name-is-believed` showed in one try, and has no fix or script. Eight others were only read, and still need a real try.
Six older cases were judged no bug, since [a shell or a process pool does the same](like-a-pool.md).

## The scripts

Models that had not written `e2210dd9` left 168 scripts. 140 of their bugs are fixed, and 28 are known issues. Of those 28, one answers wrongly, and none loses data.

The 83 scripts of classes 1 to 3 ran on a debug build of the merged code: 81 right, 1 wrong (`deletion-hides-a-replacement`), and 1 without a verdict. Those of classes 4 and 5 ran only on their fixers' own builds.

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

[The recorded check](runs/check-at-97928c34.md) had 1,060,052 calls, 8.7 million verified tasks and 207 faults, and found no loss or wrong answer. It came before the fixes.

## Tests

- The cluster tests ran twice in full on a machine with a load of over 100, and not ten times. The first run found one race, in the test of format 14's backup, which now waits for its holders. The second passed whole.
- Many new tests ran twenty times, but not all: those of large jobs, backups, outside data and the testers' finds ran once to 14 times. Not each was run without its fix. Where it was, its bug's file says so.
- `checks/test_mail.py::test_a_killed_receive_loses_no_message` failed once at a load of 120, with 3 of 20 messages printed. The histories and attacks have not run on the fixes.
- [A review](changed-tests.md#the-changes-since-e2210dd9) found seven changed tests looser, and gives a remedy for each. Five are left: `57P02` in the checks, `register`, the simulator's full disk, the ageing of lineage, and placement in format 14.
  [Three later changes](changed-tests.md#three-later-changes) were read by another model. The simulator now lets one kind of write wait longer.
- It also judged [eight older checks](changed-tests.md#eight-checks-that-had-become-weaker-before-e2210dd9). One is stricter than it was, and seven have remedies that are not applied. The simulator's seed 6 has not been replayed.
- The simulator has programs and exports only as one story, without `--reuse`. It asserts no bound on a row's size.
- `checks/PROMISES.md` has three more promises as narrowed: J54, P32 and Q21. Its "mended" rests on no recorded run.

## The manual

A model that followed it found twelve wrong statements. Three have not been checked again: that an export with the same bytes leaves its readers reused, what lineage sees of a moved folder or a link, and the tutorial's first `status` right after the README's pipeline.

## What the fixes cost

None of these was timed on a quiet machine with a release build.

- Where no holder can be spared, a slow one sets the pace of large writes. A paused one stalls them for 1.2 to 1.5 s, or 3 s on full links, against 0.3 s.
- A query that has run for over 250 ms fails with `57P02` if a store that works on it dies. It used to begin again.
- Inputs that enter the cache are synced beside their program. In two of three noisy runs that cost 3 to 4 ms a program. While scratch room is short, clearing a folder delays the result.
- A synchronous append on a mount takes a commit. A lone rank of `srun` prints through a pipe: 1 GiB took 1.6 s in a debug build, against 0.3 s in a release build.
- [URLs](claims-on-urls.md) take more lookups, and receipts stay for every object. A disk's input that is younger than 20 ms is waited for. Python's dependants no longer overlap with an export.
- On a slow link, expired calls send their bytes again: a tree took 30 to 70% more.
- A congested sender comes back up to a tick late. `status` reads the map from each partition, and a page from each holder's disk.
