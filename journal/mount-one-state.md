# One state for each file on a mount

**Problem.** Models that tested the mount wrote 32 scripts that broke it, most with no fault at all. Several bugs had come from earlier fixes. The mount
guessed what programs meant from offsets and from paths in `/proc`, and kept four records of a refused save, of which each guard read another.

**Choice.** Five rules replace the guesses. Each has a module of tests in `crates/cli/tests/cluster/mount`.

| rule | where it is kept | tests |
| --- | --- | --- |
| An append appends, and is never torn, dropped or starved. | `file/appends.rs`, `file/turns.rs` | `appending` |
| A file is clean, changed, put off or refused. Unsaved bytes are never deleted. | `Standing`, which `Locked::save` settles; `file/unsaved.rs` | `standing` |
| A lock belongs to its open file or its owner. | `locks/holders.rs` | `inheriting` |
| What follows a write is not seen before it. | `file/backlog.rs`, `script.rs` | `ordering` |
| A reader sees one version and its later appends, or an error. | `file/readers.rs` | `reading` |

The options below were weighed by reasoning. None was timed against another.

**`RWF_NOAPPEND`.** FUSE does not pass it on.

| option | verdict |
| --- | --- |
| believe an offset that is not the end | the bug. Linux's size is often stale |
| always append | the first version of this design. It failed the test of `RWF_NOAPPEND`, silently |
| if the offset is not the end, read the thread's system call in `/proc` | chosen. Where Linux does not show that, the write appends |

**The lease and the save.** A save already carries its leases' earliest expiry (`FileOp::Before`), and the store checks that in the transaction that saves.
No lock passes on before that time. To read the lease's row instead would join two partitions in each save, and decide nothing more. The holes were all in
the mount, which did not know that a writer acted under a lock. FUSE does not name a lock's heirs, so `/proc` stays, and a lock counts wherever it is unclear.

**A refused save.**

| option | verdict |
| --- | --- |
| only fail the `close` | Linux drops that error at an exit |
| fail all later changes of the session | a terminal would be useless until it is closed, and jobs beside the writer would fail too |
| fail the next change of the writer's script | chosen. That is the nearest ancestor that still runs, or what it has started since |

This cost one test a change: `dates.py` starts a program whose late save is refused, and now starts it in a session of its own.

**A slow append among quick ones.** See [its entry](bugs/mount-large-append-starves.md). A turn in the file's row would have spared each append a read, but needs a new format.

**The comparison.** In `comparing.py`, four processes on two mounts take turns at random calls under four kinds of lock, and four twins on a local disk are the judge.
The build before this design fails at its first seed. This one passed seeds 1 to 160; CI runs 12. A second form adds lines in three ways through outages and
an expired lease, and demands each confirmed line once. The older build passes that too, so it only guards against new bugs.

**Wrong guesses.** The first test of [two appenders](bugs/mount-outage-drops-an-appender.md) passed without the fix, since its saves failed before they were in doubt.
Warming the mount's cache did not change that. It took a store that still runs, and programs that stand outside the mount.

**Cost.** Seconds, in three alternating runs of debug builds, on 32 cores with a load of 110 to 150 from other work. So the figures are rough.

| | before | after |
| --- | --- | --- |
| 200 times `echo >> log` | 2.4, 2.7, 2.5 | 2.8, 2.8, 2.6 |
| six shells on three mounts append 50 lines each to one log | 4.0, 2.6, 2.5 | 3.8, 4.3, 3.5 |
| 200 new files | 5.7, 5.0, 4.6 | 4.6, 6.4, 4.4 |

**Under load.** The testers' scripts ran once more: two storms of 42 clients on three mounts with 13 faults, 1,201 changes of names, and 300 tasks. None found a wrong result.
In the storm with `--timeout 2`, SQLite twice said "database disk image is malformed", and its check of integrity passed afterwards. SQLite gives that message for any `EIO` from a read,
which is the likely cause; the calls were not traced.

## What is left

- **A file that another machine moves** is [searched for](bugs/mount-loses-a-file-moved-away.md) only so far.
- **A lock on a directory** cannot cover what its holder does outside the mount. Linux grants it without a request, so the mount has nothing to delay.
- **An observer's lock** holds no writer back. A real lock would let a credential that may change nothing stop every writer, and to refuse it would keep observers from SQLite and HDF5 files.
- **An append in doubt** is refused if the file is edited before the mount can look. Its bytes are kept, and its script is stopped.
- **A late rewrite** is still told from a prompt one by a time of 2 s.
