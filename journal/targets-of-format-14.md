# The targets of format 14

*This is how things stood just after `e2210dd9`. [Open work](open-work.md) has what has changed since.*

Each target of release 0.3, met or missed, and what is left. *Before* is `ddf19c2d`. **Bold** marks a miss.
[The benchmarks](../docs/benchmarks.md) have the methods and ranges. Every run is recorded, [on one machine](runs/release-0.3-on-one-machine.md) and [on separate machines](runs/release-0.3-on-machines.md).

## First

1. **On sixteen stores the night is 5 to 10% slower than *before*.** On one machine it is level, but its p99 wait on a disk is half as long again. Neither cause is known.
2. **Trace [`slow-leader-hands-over-late`](open-leads.md#work-may-stop-fail-or-run-again).** It was seen twice on a very busy machine, and the bad night's last changes are a suspect. Let repair yield to the night, and find why a dead worker's tasks [waited 13 s](runs/release-0.3-on-machines.md#the-bad-night).
3. Before format 15 begins, name the release's commit in `scripts/old-release`. It still names `ddf19c2d`, so that the tests roll that release forward.

## Losses and wrong answers

[The README](../README.md#known-issues) lists each, with a script.

| name | state |
| --- | --- |
| `preempted-reader-may-see-padding` | Direct I/O for `O_RDWR` ends it, but lost writes beside a shared map, so it stays out: [its file](bugs/open/preempted-reader-may-see-padding.md) |
| `live-pid-lock-looks-stale` | Two attempts failed, so the guard wins: [its file](bugs/open/live-pid-lock-looks-stale.md) |
| `copied-credential-not-hidden` | No guard holds without `--run-as` |
| `retired-stores-revive`, `directory-lock-covers-only-the-mount` | They have no whole fix. The first also covers a grown cluster's first store, started from an image of its whole disk |

[Two leads](open-leads.md#data-may-be-lost-or-an-answer-wrong) are what is left of the last fixes, and have no script.
Until `tablestack upgrade`, the stores act as in format 13. The fixes of temporary outputs, remnants, ids, moves and partition 0 therefore begin with the upgrade.

### The old scripts

All 225 ran on `e2210dd9`, on a very busy machine, and 213 were right. The 136 about losses and wrong answers ran again after the last fix, and 121 were right. Twelve lacked a package or an old build in that run, and three are in this table.

| not right | why |
| --- | --- |
| `live-pid-lock-looks-stale` | above |
| `restart-of-stores-loses-live-workers`, `late-mount-is-unreadable-under-landlock`, `million-reads-never-start`, and five that were listed before | [known issues](../README.md#known-issues). The third had been fixed, and returns on stores that are short of CPU time |
| `tasks-that-fit-in-turn-fill-the-scratch` | It passes once it asks for scratch room |
| `close-moves-the-time-of-modification` | Its `make` is right, but it also demands that a file keeps the time of its unsaved write. A file is now dated by its save |
| `temporary-goes-after-a-store-has-joined` | A rule forbids its set-up |

These scripts now meet a prompt refusal:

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

### What has not been checked

- **[The recorded check](runs/check-for-0.3.md#the-repeat-after-the-last-fix) did not pass whole after the last fix.** Of 39 clusters, 26 passed and eight were not judged. Three failed by a wrong check, and pass with the mended one. Two met `slow-leader-hands-over-late`. None lost data or answered wrongly.
- Nobody but their authors has tried the last two fixes, for [damaged rows](bugs/fewer-replicas-keep-damaged-rows.md) and [a later job's folder](bugs/reader-sees-a-later-jobs-folder.md). The changes for the bad night, for priorities and for Python's results during an upgrade were only read by another model.
- No other model has checked the new tests of teams and of the rolling upgrade. Several new tests have not run twenty times.
- The simulator has no exports, no teams' rights, no scrub, and no shortage of disk alone. It seldom reaches placement by names. Nothing checks that followers keep taking deltas in every shape.
- Exports have not run on AWS or NFS. Cromwell and Toil have not run on the new `srun`. Python has run only as 3.11. The wheel came from `pip wheel`, and not from `scripts/wheel`.
- `bench/month` has not run, nor have seven nights in little memory, nor the whole night of 30 TB with stripes.

### What the fixes cost

- A save on the mount first saves the files that its process wrote earlier. So other machines can see just the start of a file that is being overwritten, where *before* showed it whole or absent.
- A task that is `after` a program or function fails if a later job has written a URL that it reads, even harmlessly. Its job must be submitted again.
- A job whose functions spawn functions fails if it runs on workers of both releases. The changelog says to let it end first.
- Across partitions, the last of 2,000 urgent tasks waits 0.4 s, against 0.25: [many priorities](many-priorities.md).
- A function that keeps an SQLite connection or a `csv.writer` open costs an interpreter for each task: twenty tasks took 4.8 s against 0.2 s.
- `echo >> log` in a loop on the mount is about a fifth slower. Twenty small saves beside an open file of 64 MiB that changes in place take 4.2 s, against 0.36 s.
- More jobs with `--reuse` need `--given`, among them every chained job of Python's. A large dict or list that many calls take is stored with each.

## The loop

| | must reach | latest |
| --- | --- | --- |
| `scripts/quick` after an edit of the scheduler; of the store | 120 s | 64 s; 43 s |
| a release binary after those edits | 90 s | 71 s; 54 s |
| the README's first command | 240 s | 222 s |
| `scripts/test` with warm dependencies | 15 minutes | 711 s, before the new features. From nothing it now takes 1,020 s, of which 346 are the build |
| whole runs that have passed in a row | 3 | **None of this code.** The latest, at `0886a98e`, failed one test on a changed line of `status`. That line is restored, and the test passes |

[Three sleeps](named-steps.md#load) still stand for events. `cargo build -p tablestack` [builds DataFusion anew](build-times.md#not-done), and `cargo test -p tablestack-net` does not compile alone.

## The bad night

It has run on a thousand nodes, but never for ten minutes at four fifths of the capacity, which the machines' disks cannot hold. So no row has its three runs.

| | must reach | latest |
| --- | --- | --- |
| ten minutes at 22,000 tasks a second, or about two thirds of what that cluster made: its end | 25% later | 4% later than its pace |
| its longest stall; reruns on live workers | 2 s; none | **5.4 s**; none |
| five minutes in overload: likewise | | **2.3 s**; none. A dead worker's tasks waited **13 s** |
| five minutes at four fifths, before the last fixes, with one store out of disk | | **64% later; 28 s; 4,474 reruns** |
| p99 wait without faults; an urgent task | 100 ms; 1 s | **300 ms**; **1.2 s** |
| twice the capacity | 90% | 112% |
| rebuilding a store; a holder | 30% of the disk | **6%** of tmpfs, at 125 MB/s; **not begun** |

[Seven causes](bad-night-on-machines.md) of the first run's stalls were mended, and that file lists what is left.
`slow-disks-rerun-tasks`, `shuffled-job-stalls-stores-short-of-memory`, `wide-senders-double-a-stores-memory` and `restart-of-stores-loses-live-workers` are open.

## The bytes run

| on 64 machines | must reach | before | latest |
| --- | --- | --- | --- |
| bytes sent for each byte written: the night; a shuffle | 2.0; 2.4 | 2.56; 2.74 | 1.60 to 1.71; 1.77 to 1.98 |
| tasks a second: the night; a shuffle | 1.4 x | 9,140; 8,320 | **1.13 to 1.19 x; 0.97 to 1.20 x** |
| bytes on disk, in [sixteen namespaces](locality.md) | 2.4 | 3.0 | 2.30 |
| CPU of holders and workers | 0.7 x | 7.4 ms | **1.0 x** |
| CPU of the stores | 0.6 x | 745 µs | **0.87 x** |
| one file of 2 GB for all | 3 x one reader | 3.4 to 4.3 x | **3.0 to 4.1 x** |

Where links of 800 Mbit/s are the limit, the rate has doubled. On these machines neither links nor cores were: a `sim` task keeps its slot while it saves.
[What stands in the way](busy-holders.md#where-the-cpu-goes) of the CPU is the cost of each request, and the whole copy's trip through TLS to its own machine. [Convoys](spikes/convoys.patch) gained nothing.
Files under 64 KiB still have three copies. Repair is not many to many. Why few large files became slower in format 13 is unknown.

## The rate run

| | must reach | latest |
| --- | --- | --- |
| store CPU a task; worker CPU | 0.6 x; 0.75 x | **1.0 x; 0.94 x** |
| one machine, on tmpfs | 1.4 x | **0.99 x**, or 279,000 a second |
| sixteen stores | 1.5 x | **0.90 to 0.95 x** |
| other shapes: times *before*, and their share of the night | 2 x, or 0.5 | `mixed` 3.4 and 0.61; `sky-survey` 2.5 and 0.57; `overwriting` 3.4 and 0.47; **`skewed-shuffle` 0.47**, which *before* did not finish; **`all-to-all` 1.5 and 0.29; scattered deletions 0.99 and 0.24** |
| the operator's query | 100 ms | **268 ms**; **1.0 to 1.2 s** on sixteen stores |
| elections and reruns with no fault | none | none on one machine; **2 to 23 elections** on sixteen stores, and no rerun |
| against the first version, `a01566d` | | 2.5 x: 287,000 to 294,000 a second, against 104,000 to 118,000 |

[The night's profile](night-cost.md) is flat: names, deltas and the system take half. On machines, the stores also send and write five times the payload. The two slow shapes are [bound by the sixteen leaders' threads](slow-shapes-traced.md).
We tried [handles](handles.md), [pacing by delay](pacing-by-delay.md), lazy followers and a cache before the allocator. Each lost or gained nothing, and [the spikes](spikes) have their code. Flat exchanges, columns and the split of `Scheduler` are not built, and the profile-guided build has not been timed.

## Real tasks

These are of `e2210dd9`, on eight cores.

| times the peer | must reach | before | latest |
| --- | --- | --- | --- |
| `sort` of 4 kB, against `xargs` | 1, with 1.5 ms more CPU | 0.78 | 1.12, with 1.3 ms |
| `minimap2` | 0.85 | 0.67 | **0.74** |
| `sort` of 750 kB | 0.45 | 0.23 | **0.38** |
| empty functions, against Ray | 3 | 1.7 | 3.2; **2.7** on another machine |
| a graph | 2 | 0.68 | **1.77** |
| a chain; one call | 0.7 | 0.26; 0.26 | 0.90; **0.45** |
| a result of 1 MB; of 100 MB | 0.6; 0.15 | 0.23; 0.04 | 0.67, but **0.54** in the worst run; **0.11** |
| 100 MB to 100 tasks | 0.15 | 0.006 | 0.34 |
| calls submitted | 5 | 1.1 | **2.3** |
| Nextflow, against its local executor | 0.6 | 0.25 | **0.28**, or 0.53 with arrays |

A night of real programs makes 1,340 tasks a second, against 803. It has not run on sixteen machines.
[Runs of calls on one partition](spikes/runs-of-calls.patch) reached no target, and cost another shape a tenth. An executor uses at most 16 partitions, and a value is kept once for each worker process.

## Teams, outside data and lineage

| | holds | left |
| --- | --- | --- |
| [teams](team-directories.md) | Through failovers, the lighter of two teams had 0.99 to 1.01 of its share, and its ceiling and the directories held | `short-tasks-use-little-of-a-teams-ceiling`. Failed tasks that are tried elsewhere pass a ceiling on slots. Upgrades, restores and separate holders name nobody in `events` |
| [outside data](outside.md) | Exports went through kills and races | Their tickets are not timed, and some stay behind. Only `task log` names an outage. A bucket's backup needs room in `$TMPDIR` |
| [lineage](lineage.md) | A bad input and a slow worker were found among 100,000 programs, through failovers, in one run. Among ten million records an ancestry takes 0.1 s | Those records came from `sim` tasks on one store. A deleted path takes 2 s. The browser tests have no proxy and no real cut |
