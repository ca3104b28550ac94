# The store orders a mount's truncations and appends

**Problem.** `O_TRUNC` waited in a draft, and [clocks decided](mount-order.md) whether that draft replaced what other machines had saved meanwhile.
Three scripts lost confirmed appends that way, and every call succeeded. Appends also went through Linux's pages. So a reader saw a line before it had its place, and a mapped page was saved with zeros over another machine's line.

## Truncations

A truncation to 0 is one commit, which names the file and no version, so it cannot lose to a busy appender. Whoever writes afterwards is an editor: its save names one version, or fails.
That deleted `due.rs`, the 2 s after which a save was late, `Change::Rewritten`, `has_emptied`, and the saves that named no version.

The mount no longer asks for `FUSE_ATOMIC_O_TRUNC`. Linux then sends an `open`'s truncation as a `setattr`, under the inode's lock, which every `write` holds from its first request to its last.
That replaced a loop which read `/proc` to wait for the end of a `write`, and gave up on an asynchronous one after 2 s.

| when two machines run `> file` at once | verdict |
| --- | --- |
| the last save wins | the bug |
| the last truncation wins, and the other writer fails | tasks that all run `echo done > marker` would fail at random |
| drop the earlier writer's bytes, as a local disk does | needs clocks to know that they were earlier, and loses bytes in silence if those are wrong |
| a first save may replace an empty version, and succeeds if the file has its bytes already | chosen. The second to save fails, unless the two agree |

So a write counts from its save, as on NFS: bytes that are still unsaved can follow another machine's truncation. A truncation on the writer's own machine removes them.

A read of Linux's pages can wait behind the truncation, and be answered before Linux has the new size. Linux then shows the empty answer as zeros: in 61 reads during 150 truncations, against 3 when a truncation was local.
Such a read now gets `ESTALE`, [as do others](mount-readers-of-busy-logs.md).

The price is that other machines see an empty file between the `open` and the first save, and that a refused save leaves it empty. A local disk does the same.

## Appends

| option | verdict |
| --- | --- |
| commit each `write` before it returns | not built. A save takes over 10 ms below, so 20,000 lines would take minutes in place of 2 s. Each would resend up to 1 MiB, and a `write` of over 1 MiB would be torn |
| a new procedure that places an append | not built. Blocks are whole mebibytes, so the store would have to rewrite the last one. Formats 12 and 13 would need the present way as well |
| keep appends until `close`, `fsync` or a read, and keep them out of Linux's pages | chosen. It needs nothing new from the store |

Each save of appends names the version that it follows, so the store gives it its place. Three things stayed, and no confirmed byte depends on the first two.

- `turns.rs` keeps a large append from losing every race. It could go only with the second option.
- One comparison of dates refuses the appends of a killed or failed writer if the file was emptied afterwards. Otherwise they would land in a rerun's output. A wrong clock there costs an error or an extra line.
- Linux does not mark the last request of a `write`. A direct request of under 256 bytes is always the last, so short lines read nothing from `/proc`. For longer ones, a neighbour's save still asks whether the writer's count of calls has moved.

Four guesses were wrong.

- **Direct appends do not suffice.** Linux drops the last page before it sends an append. A reader can fetch that page again before the append arrives, and then finds zeros in it. So readers bypass the pages too where Linux can still map such a handle, and the mount drops a short page before it answers an append. This is from reading Linux's source.
- **An empty `FUSE_NOTIFY_STORE` sets no size.** `sendfile`, `splice` and `copy_file_range` stop at the size that Linux remembers, and send no request. So the mount looks at 16 open files twice a second, and announces a new size by storing the last byte.
- **Linux takes a new size before it drops the old pages.** One of three readers with `O_RDWR` got 3,379 zeros in 8 s beside a busy appender on another machine. So the mount now reports the old size until it has dropped the page itself.
- **An answer that follows such a drop is ignored.** With the last fix, a `read` ended at the old size in 2 of 6 runs of a test. So the size is announced before the answer.

An open file now follows appends even while an editor has it open, so that one machine's users of a log share one entry. The editor's next write then fails, unless it takes a lock first.
At first a lock on the file kept an editor's entry at its old version even when this machine's own appends had been placed. The file then shrank by bytes that Linux had counted, and readers of its pages got zeros, in up to 4 of 1,100 reads of a busy log.
So the entry takes in that version, and the editor may write only below the old end until it locks again.
A page that a map has changed keeps the appended bytes wherever it has Linux's padding.

## The time of a late close

A file had the time of its last write. If another machine ran `make` before the `close`, it built from the old version, and never built again.
The time of the save mends that, but makes a data file newer than an index that its writer has closed first.
Then a file kept the time of its last write if its writer had since written and saved another. In that case another machine's `make` still missed the change.

Suppose that the index is visible while its data is not. Another machine can then build from the old data, later than the index's time. The data must be newer than that product and not newer than the index, and no time is both.

| option | verdict |
| --- | --- |
| date every file by its save and do no more, as NFS does | the index is older than its data |
| date the index again when the data is saved | not built. It hides a change that another source of the index has had meanwhile, and needs a list of closed files |
| save the data first, with the time of its last write | not built. A `make` between that write and the index's save misses the change |
| **save the data first, and date every file by its save** | chosen. It deleted `is_outrun` |

So a save first saves the drafts that the same process last wrote earlier, in that order. In an outage they join the backlog in that order. A refusal is reported by the refused file's own `close`.

There are two prices. The time that `stat` shows for unsaved changes moves at their save, now also for such a data file. Linux's NFS client hides that by saving at each `stat`, which here would let `ls -l` send whole files.
And a program that alternates between writing an open file and saving others pays one more save each time: up to 1 MiB more than the new bytes if the file only grows, and the whole file if it is changed in place. Sending only changed blocks would bound that.
Twenty small files, each after 100 bytes to an open file of 64 MiB, took 0.14 s before and 0.24 s after if those bytes were added, and 0.36 s and 4.22 s if they were written in place. That is one run each, of a release build before and an optimized debug build after, on a busy machine.

### Two machines that write the same bytes

That save broke a promise, as a model that tested the mount found. Two machines wrote the same bytes to an emptied file, one saved a progress file half-way, and the other's `close` got `ESTALE`.

| option | verdict |
| --- | --- |
| accept any version that is a start of the draft | a finished `seq 5` would silently give way to a slower `seq 10` |
| accept equal bytes whatever the draft began from | two unlocked increments of a counter would both succeed |
| **a bit of the signature marks a save that nobody asked for, of a file that is being filled** | chosen. Only such a version may be continued |

The writer of such a version keeps its bytes, and may still find that another machine has written the rest. If that machine is further on already, the unasked save is left out, and the writer's `close` decides.
Older mounts count their saves in that bit. So half of their versions can be continued, but only by a draft that has all their bytes.
A writer is still refused if another machine empties the file after a half-way save, and has not caught up with it: its `close` would bring back bytes that a truncation has removed.

## The set-user-ID bit

Before a user's write, Linux set the whole mode that it remembered, less that bit, and so undid another machine's `chmod`.
With `FUSE_HANDLE_KILLPRIV_V2` the mount takes the bit from the cluster's mode. The same commit reads the mode that it replaces, so a `chmod` that came in between is seen and made again.

## Cost

Seconds, as the range of three alternating runs against one build's stores of format 13. The old mount is a release build, and the new one an optimized debug build.
The machine had 32 cores and a load of about 100, so only large differences count.

| | old | new |
| --- | --- | --- |
| 20,000 lines through one `>>` | 0.97–2.40 | 1.38–2.05 |
| `echo >> log`, 200 times | 1.94–2.36 | 2.68–2.72 |
| the same, 100 times on each of two mounts at once | 1.83–2.54 | 1.74–2.58 |
| `echo > file`, 200 times | 2.68–3.15 | 2.93–4.70 |
| 64 MiB through `>>` | 1.02–1.28 | 1.10–2.07 |
| reading them, 4 KiB at a time | 0.55–0.64 | 0.30–0.47 |
| 50 commits of SQLite | 4.31–6.25 | 4.22–7.44 |
| `tar x` of a crate's sources | 1.25–2.17 | 1.51–2.26 |
| `rsync -a` of them | 3.53–3.82 | 3.62–4.85 |
| `make`, which copies each | 5.42–6.26 | 5.79–7.97 |

A `>` on an existing file costs one more commit. Direct reads of 4 KiB first took 1.11 s against 0.30 s, because each changed threads. They are now tried on the thread that receives them.
