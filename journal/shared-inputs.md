# Fetching an input once for a machine

**The problem.** Each task wrote its own copy of each input. A thousand tasks wrote 176 GB for an index of 175 MB.
A task must still be free to change its input, on ext4, with or without root.

| option | verdict |
| --- | --- |
| Reflinks | ext4 has none. A copy uses them where they exist |
| Symbolic or hard links into a cache | One write spoils the input for everybody, and root ignores a read-only mode |
| A read-only mount of each file | `rm`, `mv` and `sed -i` would fail |
| An overlay on a folder of hard links | It would show the file's count of links, and `gunzip` refuses a file that has two |
| An overlay with data-only layers | Any name would do, but without root it needs a very recent kernel |
| **An overlay with one layer for each input** | Built, and the default. The name is part of the layer, so a file is kept under up to four names |
| **A copy for each keeper, passed on while untouched** | Built, for keepers without namespaces. It costs a copy for each busy slot, on disk and in memory |

Workers fill the cache, and keepers do not, since a keeper has only its program's rights. Byte-range locks on one file pin entries and elect the fetcher, and end with their process.
An entry's inodes and times of change are checked before and after each program. Entries are never synced, so their names depend on the machine's boot.

## Figures

`bench/shared-input`, 8 slots, a debug build, scratch on ext4 with `discard`. Other work put a load of 40 to 680 on the 32 cores, so all are rough. Each time includes the one fetch. Pairs are seconds of `xargs` and of ours.

| command and input | load | overlay | copies |
| --- | --- | --- | --- |
| `cksum`, 175 MB, 500 tasks | 40 | 2.26 : 4.01, 2.28 : 3.41 | 2.26 : 4.34, 2.26 : 3.90 |
| the same, 1,000 tasks, on a saturated disk that also held the stores | 70 to 680 | 11.9 : 15.0, 8.4 : 11.8, 8.1 : 263 | 13.0 : 91, 8.2 : 30, 6.7 : 79 |
| `tail`, 5 MB, 1,000 tasks, stores in memory | 200 | 1.99 : 4.79, 2.43 : 4.31 | 2.08 : 3.07, 2.45 : 3.40 |
| `cksum`, 175 MB, 500 tasks, stores in memory, **with the overlay kept** | 500 | 20.0 : 27.8, 7.7 : 8.4 | 11.3 : 12.6, 5.7 : 7.6 |
| the same, 1,000 tasks | 180 to 390 | 7.35 : 9.65, 8.03 : 8.12, 6.78 : 6.95 | |
| the same with `md5sum`, 160 tasks | 180 to 390 | 8.99 : 6.96, 7.76 : 6.63, 9.11 : 7.15 | |

Nothing here can beat `xargs`, so the last row shows that the load favoured us, perhaps because each keeper has a session of its own. The target of 1.2 has yet to be shown on a quiet machine.

- Forty tasks, eight of which started together, made their worker write 175,024,845 bytes. A fetch of 175 MB took 0.4 s.
- Inputs that nobody shares gain nothing: 300 tasks with 2 MB each took 3.1 s, against 2.8 s in a release build without the cache.

## Wrong guesses

- *A mount for each task is cheap enough.* Alone it took 2.9 ms, but on a busy machine the overlay lost 7 to 14 ms a task to the copies. So a keeper kept its overlay while the inputs stayed the same and untouched, until [that gave wrong results](bugs/task-gets-forerunners-files.md).
  That took the keeper's CPU time for a task from 3.4–3.8 ms to 1.9–2.0 ms. At a load of 500, wall times showed no difference.
- *The same bytes read equally fast.* `cksum` took nearly twice as long on a file that `head` had written as on the cached one, probably for its smaller pages. The benchmark writes its local file in one call, which favours `xargs`.

**Left as it is.** While a worker is paused in the middle of a fetch, each other task that needs that input waits 5 s and then fetches its own.

## The rules in detail

The workers of one user share the cache in their `--scratch`. Each version of a file has its own entry. The cache drops what has been unused for longest, and is deleted when the last worker stops.

It holds a task's 64 largest inputs of at least 128 KiB, if those come to 1 MiB. Each file counts as 32 KiB more than its size. Other inputs are written for each task, from the worker's `--cache` in memory.
The cache keeps one file under at most four names, and a task that gives the file a fifth name gets a copy.

| programs run | a task gets | at the cost of |
| --- | --- | --- |
| [in a user namespace](../docs/programs.md#what-it-can-reach), the default, on Linux 5.11 or later | the cached file itself, through an overlay file system | a copy when it changes or moves the input |
| otherwise, or with `--scratch` on NFS | a copy of the cached file | on ext4 or Btrfs, one copy for each busy slot, which passes to the next task if untouched. Elsewhere one for each task, which on XFS takes no time |
