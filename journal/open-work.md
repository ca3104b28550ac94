# Open work

Each target, its latest figure, and what is left. *Before* is `ddf19c2d`. Format 14 is not released.

## Losses and wrong answers

**Speed work waits for these.** [The README](../README.md#known-issues) lists each, with a script.

| name | state |
| --- | --- |
| `outrun-file-keeps-its-old-time` | Dating every file by its save would make an index older than its data. No other rule was tried |
| `live-pid-lock-looks-stale` | Two attempts failed, so the guard wins: [its file](bugs/open/live-pid-lock-looks-stale.md) |
| `copied-credential-not-hidden` | No guard holds without `--run-as`. A shell of the same user can read the copy too |
| `retired-stores-revive`, `directory-lock-covers-only-the-mount` | They have no whole fix |

The first table of [the open leads](open-leads.md) has eight new ones without a script: four gaps that the fixes of `--reuse` leave, three about readers of busy logs on the mount, and a finalizer at a program's end. All earlier ones [are settled](leads-settled.md).

Until `tablestack upgrade`, the stores act as in format 13. The fixes of temporary outputs, remnants, ids, moves and partition 0 therefore begin with the upgrade.

### Scripts that a rule now forbids

| script | what it meets |
| --- | --- |
| `writes-to-a-passed-file-vanish`, `passed-temporary-file-is-deleted`, `map-drops-keyword-arguments` | `TypeError` at `submit` or `map` |
| `lookup-gives-a-different-call-the-old-result`, `ending-passes-before-its-waiter`, `edited-helper-keeps-an-ids-old-result`, `equal-future-fails-a-shared-id` | `ValueError` at `submit`, which names `resume=True` |
| `temporary-goes-after-a-store-has-joined`, `moved-temporary-goes-before-another-jobs-reader` | `submit` refuses the other job |
| `temporary-folder-takes-a-saved-edit` | `EPERM` |
| `open-redirect-wipes-others-appends` | `ESTALE`, and all lines stay |
| `send-overtakes-another-clients-step` | the send is unavailable |
| `url-is-taken-for-a-local-folder` | the URL is refused |

`dead-producer-passes-for-whole`, `exec-done-though-signalled-early`, `restored-input-looks-old` and `setting-in-own-module-does-not-travel` still show. Tests have each beside a shell, `rsync` or a spawning pool, which does the same.

At `b82e3b9c`, 18 of the 20 other scripts of reported losses and wrong answers were right. `live-pid-lock-looks-stale` showed, and `temporary-goes-after-a-store-has-joined` has no verdict, since its set-up is refused.
Of 126 scripts of earlier fixes, 122 were right. Four lacked Nextflow, Snakemake, another tool, or a build of format 11.

### What has not been checked

- No tester has tried the fixes of the testers' own finds, nor the last four fixes of `--reuse`, whose tests never ran without them. Nor has one tried the changes for partition 0, reconnects and [thrashing](thrashing.md). Several tests of the last three ran once or twice, and never without their fix. The queue of cold fetches and the driver's back-off have no test of their own.
- [The recorded check](checks.md) found no loss or wrong answer in 1.8M calls. It ran before those changes, on an overloaded machine. One run failed, by `sql-url-waits-on-a-vanished-store`. `mild`, `quiet` and `forced` have no verdict.
- The simulator's check of majorities now calls the product's `has_majority`, so it is no longer independent.
- Two of the simulator's stories pass or fail by the seed's draws: `a_large_upload_waits_for_a_disk_that_fills…` does not force how much is saved, and `a_volume_that_moved_in_the_time…` does not wait for a leader. Both failed at `a237eea5`, and pass now unchanged. They need replacing.
- Nextflow, Cromwell and Toil have not run on the new `srun`. The mount has not run on Linux before 6.6, nor beside an older mount. Python has run only as 3.11.

### What the fixes cost

- A function that keeps an SQLite connection or a `csv.writer` open costs an interpreter for each task: twenty tasks took 4.8 s against 0.2 s.
- `echo >> log` in a loop on the mount is about a fifth slower, and `>` costs one more commit. The mount has grown by 700 lines, where it was meant to shrink.
- More jobs with `--reuse` need `--given`. `reuse-refuses-an-emptied-folder` is a new failure.
- A large dict or list that many calls take is stored with each.

## The loop

| | must reach | latest |
| --- | --- | --- |
| `scripts/quick` after an edit of the scheduler; of the store | 120 s | 44 s; 29 s |
| a release binary after those edits | 90 s | 59 s; 43 s |
| the README's first command | 240 s | 218 s |
| `scripts/test` with warm dependencies | 15 minutes | 711 s. From nothing it took 1,457 s, before the trials were rearranged |
| whole runs that have passed in a row | 3 | 0. The run from nothing passed. The next failed one test, by [a real bug](bugs/query-reaches-a-cluster-that-is-forming.md) that is now fixed |

[Three sleeps](named-steps.md#load) still stand for events. The binary's and the extension's features [are not unified](build-times.md#not-done).

## The bad night

No figure of its table has been measured, and its script is not written.

| part | state |
| --- | --- |
| a zone's loss during a move | [Done](joint-moves.md), in the model and the simulator too. 32 zone losses during drains and rebuilds lost nothing |
| a move ends under load | [Done](laggards.md): 11 to 15 s, in four runs. A store whose disk or link cannot carry the log still never votes |
| a running job without partition 0 | [Done](without-partition-0.md): 7,000 of 8,000 tasks a second. Idle holders take 0.32 cores instead of 2.4. A resumed submission still waits |
| a restart of all stores | No reruns on eight cores, 490 on four. 2,000 workers still open 8,500 to 14,700 connections |
| the collapse | [Two causes are mended](thrashing.md). The job takes 7.6, 9.0 and 8.8 s with no rerun. Before, it took 56 to 64 s, with 137,000 to 144,000 reruns. A cold cache on a real disk is untried, and a debug build that was starved of CPU still reran 56,000 tasks |
| twice the capacity | Open. Sixteen `submit`s cut the running tasks to a third, and one fix failed |
| outputs of 8 to 64 KiB | They go to separate holders from the first |
| `replicas set N`, placement, repair's speed, the bound on memory | Not begun |
| `slow-disks-rerun-tasks`, `million-reads-never-start`, `plain-job-starves-behind-tasks-with-memory` | Not begun. `worker-restart-makes-job-invalid` is fixed |

## The other targets

The bytes run, the rate run, real tasks, teams, S3, lineage and the release are not begun. Of their parts, `map` obeys `buffersize`, and `srun`'s steps take turns and get their own GPUs and threads.

The night has not changed. These are 2M tasks on tmpfs and 32 AMD cores, alternately, all verified. Each lasted only 8 s.

| | tasks a second, thousands | store CPU a task, µs |
| --- | --- | --- |
| before | 259, 267, 259 | 66.0, 65.9, 68.1 |
| `b147a25d` | 270, 249, 257 | 64.2, 69.5, 66.1 |
