# Open work

Each target, its latest figure, and what is left. *Before* is `ddf19c2d`. Format 14 is not released.
Most figures are single runs on a busy machine. [Where the time goes](where-the-time-goes.md) has those from separate machines.

## First

1. **Run the true bytes against *before* on 64 machines or more.** They are 1.2 to 1.3 x on 32, but the one run on 216 [was slow](where-the-time-goes.md#the-true-bytes-at-842bd6b7), on a broken network. The whole night of 30 TB has not run with stripes.
2. **Run the night on sixteen stores against *before*.** It was 0.93 x, before [the changes to its cost](night-cost.md).
3. Repeat [the recorded check](checks.md), with its new scenario `stripes`.

## Losses and wrong answers

[The README](../README.md#known-issues) lists each, with a script. [The open leads](open-leads.md) have one more about recorded times, and two about teams.

| name | state |
| --- | --- |
| `preempted-reader-may-see-padding` | It was forced on an emulated Linux with `preempt=full`, and has had no attempt. Try direct I/O for `O_RDWR` handles |
| `live-pid-lock-looks-stale` | Two attempts failed, so the guard wins: [its file](bugs/open/live-pid-lock-looks-stale.md) |
| `copied-credential-not-hidden` | No guard holds without `--run-as` |
| `retired-stores-revive`, `directory-lock-covers-only-the-mount` | They have no whole fix. The first also covers a grown cluster's first store, started from an image of its whole disk |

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

- Models that did not write them have tested stripes, teams' directories and steering, outside data, lineage and `fs cp`. The test of stripes had no network partitions, and came before the changes for busy holders and crowds. That of teams had no Python, mailboxes or dashboard.
- No tester has tried the fixes that followed: exports' tickets, the closing of `/.outside`, and reading a copy back before fewer copies let the others go. Nor has one tried the overlap of programs and their files, freed results, placement by names, or the changes for partition 0 and [thrashing](thrashing.md).
- The simulator has no exports and no teams' rights, and seldom reaches placement by names. Nothing checks that followers keep taking deltas in every shape.
- `a_holder_on_the_writers_machine_makes_no_other_seem_slow` may pass without its fix, since its limit was raised. The simulator's `--gathering` now always has the rule for loaded threads, so the other case gets less cover.
- Most new tests have not run twenty times. `million-reads-never-start` was fixed without a test, and so was `ConsumeMail` during a raise.
- `format13::a_backup_goes_on` timed out once at a load of 548, and was not looked into.
- Exports have not run on AWS or NFS. Cromwell and Toil have not run on the new `srun`. Python has run only as 3.11.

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
| `scripts/test` with warm dependencies | 15 minutes | 711 s, likewise |
| whole runs that have passed in a row | 3 | 0. The latest, at `3353bf4a`, took 1,140 s from nothing and failed five tests, which have been mended |

[Three sleeps](named-steps.md#load) still stand for events. `cargo build -p tablestack` [builds DataFusion anew](build-times.md#not-done), and `cargo test -p tablestack-net` does not compile alone.

## The bad night

It has run [once on a thousand nodes](where-the-time-goes.md#the-bad-night), for 240 s, and without a verdict.

| | must reach | latest |
| --- | --- | --- |
| its end | 25% later | 18% later than its pace, with faults 2.5 times as often |
| longest stall; reruns on live workers | 2 s; none | not measured; **4,928**, at the zone's loss. A stripe now leaves out a failing zone, which has not run there |
| p99 wait; an urgent task | 100 ms; 1 s | 23 ms; 0.25 s, on one machine at a quarter of its capacity |
| twice the capacity | 90% | [97%](pacing-by-delay.md#on-sixteen-stores), on sixteen stores |
| rebuilding a store; a holder | 30% of the disk | 125 MB/s, which is 6% of tmpfs; not begun |

Machines that are far short of cores still lose workers, and can fail tasks. After a restart of all stores, 2,000 workers still open 12,000 connections.
`slow-disks-rerun-tasks`, `shuffled-job-stalls-stores-short-of-memory` and `wide-senders-double-a-stores-memory` are open, and seven nights have not been run.

## The bytes run

[On 32 real machines](where-the-time-goes.md#against-ddf19c2d-on-32-sound-machines) 1.64 bytes are sent for each, against 2.86. The rate is **1.18 to 1.30 x**, the CPU of holders and workers **0.93 x**, and that of the stores 0.66 x at 3,900 tasks a second.
The table is from [sixteen network namespaces](locality.md) with links of 800 Mbit/s, and the folders in memory.

| | must reach | before | latest |
| --- | --- | --- | --- |
| bytes sent for each byte written: a night with files cut to 4 MB; a shuffle | 2.0; 2.4 | 3.07; 3.13 | 1.66 to 1.86; 2.03 |
| tasks a second | 1.4 x | 612 | 1,265 and 1,350 |
| bytes on disk | 2.4 | 3.0 | 2.30 |
| CPU of holders and workers: full links; a real disk and free links | 0.7 x | 10.3; 7.0 ms | 5.7 to 6.7; **7.2 to 7.7 ms** |
| CPU of the stores | 0.6 x | | no fair pair |
| [one file for 32 machines](crowds.md), of 400 MiB and not 2 GB | 3 x | | 1.96 x |

[What stands in the way](busy-holders.md#where-the-cpu-goes) is the cost of each request, and the whole copy's trip through TLS to its own machine. A `sim` task also keeps its slot while it saves.
Files under 64 KiB still have three copies. Repair is not many to many. Why few large files became slower in format 13 is unknown.

## The rate run

| | must reach | latest |
| --- | --- | --- |
| store CPU a task; worker CPU | 0.6 x; 0.75 x | [0.84 to 1.0 x; 0.80 to 0.92 x](night-cost.md) |
| one machine | 1.4 x | 0.98 to 1.16 x |
| sixteen stores | 1.5 x | 0.93 x, or 310,000 a second, before those changes |
| [other shapes](following-names.md), times *before* and as a share of the night | 2 x, or 0.5 | `overwriting` 2.2 and 0.56; `skewed-shuffle` 1.16 and 0.51; **`all-to-all` 1.12 and 0.25; scattered deletions 0.99 and 0.24** |
| the operator's query | 100 ms | 730 ms on sixteen stores, as before. [Pacing cost too much rate](pacing-by-delay.md#on-sixteen-stores) |

The night's profile is flat: names, deltas and the system take half. On machines, the stores also send and write five times the payload. The two slow shapes leave a third of the cores idle, and nobody has traced what they wait for.
Flat exchanges, columns, [handles](handles.md) and the split of `Scheduler` are not built.

## Real tasks

| [programs](short-programs.md), times `xargs`; three runs on eight cores | before | must reach | latest |
| --- | --- | --- | --- |
| `sort` of 4 kB | 0.81 | 1 | 1.14 to 1.22; 0.83 to 1.12 against the quicker runs of `xargs` |
| `minimap2` | 0.61 | 0.85 | 0.67 to 0.70, with no gain in the rate itself |
| `sort` of 750 kB | 0.20 | 0.45 | 0.33 to 0.36 |
| [Nextflow through `sbatch`](slurm-commands.md), times its local executor | 0.23 | 0.6 | 0.25 |

| [functions](python-values.md) a second; medians of three on a busy machine | on disk | on tmpfs | Ray beside them | must reach, times Ray |
| --- | --- | --- | --- | --- |
| empty ones | 9,372 | 10,949 | 3,977 | 3 |
| a graph | 6,694 | 6,695 | 3,477 | 2 |
| a chain | 195 | 488 | 296 | 0.7 |
| a result of 1 MB; of 100 MB | 279; 3.9 | 303; 4.4 | 448; 17.9 | 0.6; 0.15 |
| calls submitted, with workers on the same cores | 26,075 | 25,735 | 13,128 | 5 |

The load slowed Ray too, so measure these again on quiet cores. 100 MB to 100 tasks met its target earlier, at 176 to 195 a second. An executor uses at most 16 partitions, and a value is kept once for each worker process.
[A quiet store](quiet-store.md) is no cheaper for a chain. A night of real programs makes 1,300 tasks a second on eight cores, and its figure is not in the README yet. `late-mount-is-unreadable-under-landlock` still shows.

## Teams, outside data and lineage

| | left |
| --- | --- |
| [teams](team-directories.md) | Shares through failovers are not tested. `short-tasks-use-little-of-a-teams-ceiling`: a team gets 28 to 46% of its ceiling, and a tester saw 15 to 26% with tasks of 50 to 200 ms. SQL's refusals, upgrades and restores name nobody in `events`. The dashboard's panel has not been seen in a browser |
| [outside data](outside.md) | Exports' tickets are not timed, and have had no tester. Only `task log` names an outage. A bucket's backup needs room in `$TMPDIR` |
| [lineage](lineage.md) | The planted input and slow worker were found among 660 programs, not 100,000. A lookup among ten million was timed only in the tables. The browser tests have no proxy and no real cut, and nobody has looked at the screenshots again |

## The release

Not begun. The manual has 74,000 words with its generated references, and is far over its length.
