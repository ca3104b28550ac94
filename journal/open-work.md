# Open work

Each target, its latest figure, and what is left. *Before* is `ddf19c2d`. Format 14 is not released.
Most figures are single runs on a busy machine, and none is from separate machines.

## Losses and wrong answers

[The README](../README.md#known-issues) lists each, with a script. Every earlier lead [is settled](leads-settled.md).

| name | state |
| --- | --- |
| `second-drain-misses-a-last-copy` | **Fix this first.** It is a loss, `ddf19c2d` has it too, and it has had no attempt: [its file](bugs/second-drain-misses-a-last-copy.md) |
| `live-pid-lock-looks-stale` | Two attempts failed, so the guard wins: [its file](bugs/open/live-pid-lock-looks-stale.md) |
| `copied-credential-not-hidden` | No guard holds without `--run-as` |
| `retired-stores-revive`, `directory-lock-covers-only-the-mount` | They have no whole fix. The first now also covers a grown cluster's first store, started from a folder that is older than `replicas set`. That case has no script and no attempt |

The first table of [the open leads](open-leads.md) has three new ones without a script. **They go ahead of all speed work:** `unreached-finalizer-loses-its-bytes`, `preempted-reader-may-see-padding` and `forced-removal-leaves-one-copy`.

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

`close-moves-the-time-of-modification` fails again. Its `make` is right, but it also demands that a file keeps the time of its unsaved write, and a file is now dated by its save. To pass both, a writer's `stat` would have to save, as on NFS.

### What has not been checked

- No tester has tried teams, steering, outside data, lineage, `replicas set`, locality, enclosed inputs or functions' values. Nor has one tried the changes for partition 0 and [thrashing](thrashing.md), or the latest fixes of the mount's padding and of finalizers.
- [The recorded check](checks.md) has not been repeated since those changes, but for the short form in `scripts/test`.
- A model that read the changed checks found these **less strict** than at `ddf19c2d`. They need tightening:
  - The fault trials' `documents.rs` excuses a rewrite's `ESTALE` by any overlapping rival, and accepts an empty file during or after a failed rewrite. That follows the mount's new rule. `doctored.rs` has lost its demands for a prompt refusal and about a rival rewrite.
  - The histories' mount writes by renaming, so no overwrite in place is recorded. Their judge excuses a named probe while its sender's partition is down.
  - The simulator's `replicas.rs` skips its comparison at term 0 if the format differs from the first.
  - The test of an owner that would outlive Python's exit has lost its gzip case, and its comparison with a local disk.
- The tests of teams and steering have not run twenty times each. `million-reads-never-start` was fixed without a test.
- Two failures of the simulator are [open leads](open-leads.md): `resumed-submission-fails-during-a-raise` and `forced-removal-leaves-one-copy`.
- Nextflow, Cromwell and Toil have not run on the new `srun`. The mount has run only on Linux 6.18, and Python only as 3.11.

### What the fixes cost

- A function that keeps an SQLite connection or a `csv.writer` open costs an interpreter for each task: twenty tasks took 4.8 s against 0.2 s.
- `echo >> log` in a loop on the mount is about a fifth slower. Twenty small saves beside an open file of 64 MiB that changes in place take 4.2 s, against 0.36 s.
- More jobs with `--reuse` need `--given`, among them every chained job of Python's. `unchanged-mkdir-job-fails-under-reuse` is a new failure.
- A large dict or list that many calls take is stored with each.

## The loop

| | must reach | latest |
| --- | --- | --- |
| `scripts/quick` after an edit of the scheduler; of the store | 120 s | 44 s; 29 s, before the new features |
| a release binary after those edits | 90 s | 59 s; 43 s, likewise |
| the README's first command | 240 s | 218 s, likewise |
| `scripts/test` with warm dependencies | 15 minutes | 711 s, likewise. From nothing it now takes 1,006 s |
| whole runs that have passed in a row | 3 | 0. The latest, at `ed1efec1`, failed three tests, which have been mended. The cluster tests then failed once, by `second-drain-misses-a-last-copy` |

[Three sleeps](named-steps.md#load) still stand for events. The binary's and the extension's features [are not unified](build-times.md#not-done), so `cargo build -p tablestack` builds DataFusion anew.

## The bad night

[Its script](bad-night.md) has run only on one machine, at a quarter of the capacity. That run was verified.

| | must reach | latest |
| --- | --- | --- |
| its end | 25% later | not measured at 80% of the capacity, or on a thousand nodes |
| longest stall; reruns on live workers | 2 s; none | 1.1 s by a count that was too lax and has been tightened, so measure it again; none |
| p99 wait; an urgent task | 100 ms; 1 s | 23 ms; 0.25 s |
| twice the capacity | 90% | [77 to 82%](pacing-by-delay.md) |
| rebuilding a store; a holder | 30% of the disk | 125 MB/s, which is 6% of tmpfs; not begun |

[`replicas set N`](number-of-replicas.md) and placement in groups are done. After a restart of all stores, 2,000 workers still open 12,000 connections.
`slow-disks-rerun-tasks`, `shuffled-job-stalls-stores-short-of-memory` and `wide-senders-double-a-stores-memory` are open, and seven nights have not been run.

## The bytes run

These are from network namespaces, with the folders in memory.

| | must reach | on main | with [the patch for stripes](stripes.md) |
| --- | --- | --- | --- |
| bytes sent for each byte written, a fair night | 2.0 | [2.11 with free slots; 2.8 under a backlog](locality.md) | 1.85 to 2.23, without locality |
| bytes on disk | 2.4 | 3.0 | 2.30 |
| tasks a second | 1.4 x | no gain | 1.4 x on thin links, in one pair |

The patch is whole, but has had no tester and no long sweep. Its journal file has the steps for merging it.
Not begun: a shuffle's figure, the CPU of holders, workers and stores, a file that every machine reads, and why few large files became slower. On saturated links a quarter of all blocks are [sent twice](locality.md#why-a-backlog-defeats-it).

## The rate run

No target is met.

| | must reach | latest |
| --- | --- | --- |
| store and worker CPU a task; the night's rate | 0.6 x, 0.75 x; 1.4 x | unchanged as far as measured: about 62 µs, 30 µs and 270,000 a second. The night has not been timed against *before* since teams and lineage |
| other shapes | half the night, or 2 x | [Enclosed inputs](enclosing-inputs.md) give a shuffle 1.5 x. `overwriting` costs the stores 190 µs, and `monorepo` 228 |
| the operator's query | 100 ms | [194 to 233 ms](pacing-by-delay.md) |

[Handles](handles.md) are designed, and their first stage is a patch whose gain is within the noise. Flat exchanges, columns and the split of `Scheduler` are not begun.

## Real tasks

These are three runs on eight quiet cores. The musts are multiples of the peers' earlier figures, since Ray did not run beside them.

| tasks a second | before this work | must reach | latest |
| --- | --- | --- | --- |
| empty functions | 8,800 | 14,200 | 9,560 to 10,830 |
| a graph of them | 2,780 | 8,340 | 6,700 to 7,350 |
| a chain | 104 | 406 | 156 to 175 |
| a result of 1 MB; of 100 MB | 196; 2.6 | 430; 6.8 | 181 to 198; 2.8 |
| 100 MB to 100 tasks | 7.6 | 175 | 176 to 195 |
| calls submitted | 9,200 | 37,000 | 11,700 to 15,000, with workers on the same cores |

[The journal](python-values.md) has the next steps. Results are not freed yet, and a value is kept once for each worker process, not for each machine.

Programs are as slow on main as before. [A patch](short-programs.md) overlaps them with their files, and mends `urgent-call-waits-in-a-worker` and `late-worker-gets-no-functions`, which both fail on main.

| times `xargs` | must reach | with the patch |
| --- | --- | --- |
| `sort` of 4 kB | 1, at 2.8 ms of CPU | 0.92, at 2.96 ms |
| `minimap2` | 0.85 | 0.60 |
| `sort` of 750 kB | 0.45 | 0.31 |

A quiet store is not made cheaper yet. A hop of a chain of `sim` tasks takes 1.6 ms, and costs the three stores 1.2 ms of CPU, 25 switches of threads and 45 system calls. No function stands out in its profile. At rest they use 0.1 cores.
Nextflow's rate and a night of real programs are not begun.

## Teams, outside data and lineage

| | done | left |
| --- | --- | --- |
| [teams](shares-of-slot-time.md) | pause, resume, priority, retry after a cancellation, shares, ceilings on slots and priority, `disk_mb` | [Teams' directories](team-directories.md), `--bytes`, refusals in `events`, the dashboard's panel, two teams through failovers, `short-tasks-use-little-of-a-teams-ceiling` |
| [outside data](outside.md) | inputs, exports, `fs put` and `get`, backups, `--idle-exit`, the scaler | A copy that moves no bytes, and backups that resume. Copies under `/.outside` are never freed, and would be open to every team. A large input reaches 0.75 of s5cmd in a debug build, against 0.8 |
| [lineage](lineage.md) | lineage, `job explain`, `job timeline`, `history`, the dashboard | Functions' values. Two million tasks take 9 s to explain, and 38 s for a timeline. A lookup among ten million was timed only in the tables. Two faults of the dashboard remain |

## The release

Not begun. The manual is over its length.
