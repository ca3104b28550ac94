# Copying trees

**The problem.** `fs put` and `fs get` took one file, so a tree cost a process and a connection for each file. The aim was three times a local copy.

**The choice.** Both directions list the tree, and then copy batches side by side. A batch is one large file, or up to 256 small files of one directory, which travel in one call.
No state is kept between runs. A second run skips a file only after comparing its bytes.

| how to tell that a file is unchanged | outcome |
| --- | --- |
| Size and time, as `rsync` does | Rejected: a time can stay while a file changes |
| The blocks' stored checksums | Rejected: all files of one size that end in their own CRC have the same CRC. A test makes such a change |
| Compare the bytes | Chosen. It reads both sides, so over a slow link a second `get` costs as much as the first |

**Method.** A development build and three stores on one machine of 32 cores, with other work on it. Seconds, as the range of three rounds, each checked with `diff -r`.
`put` writes and syncs three copies on the same device. On the disk, `cp -r` includes a `sync`.

| tree | where | load | `cp -r` | `put` | `get` | `put` again |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 files of up to 8 KiB | disk | 68 | 1.6 to 4.6 | 0.6 to 0.9 | 0.8 to 1.1 | 0.5 to 0.6 |
| 4 files of 100 MiB | disk | 55 | 0.28 to 0.44 | 1.0 to 2.1 | 0.6 to 0.8 | 0.3 to 0.4 |
| 20,000 files of up to 8 KiB | tmpfs | 99 | 0.36 to 0.60 | 0.6 to 1.0 | 0.4 to 0.5 | 0.5 |
| 1,500 files of 70 to 200 kB | tmpfs | 99 | 0.24 to 0.33 | 1.5 to 1.6 | 0.6 to 0.7 | 0.7 to 0.9 |
| 4 files of 100 MiB | tmpfs | 93 | 0.34 to 0.40 | 0.9 to 1.2 | 0.4 to 0.5 | 0.4 to 0.5 |
| source code: 12,606 files in 1,625 folders, 183 MiB | tmpfs | 95 | 0.44 to 0.61 | 4.1 to 5.0 | 1.6 to 2.0 | 1.4 to 2.1 |
| the same | tmpfs | 37 | 0.42 to 0.48 | 1.0 to 1.9 | 0.6 to 1.0 | 0.6 to 0.9 |

So `put` misses the aim for large files on one disk, where three copies alone cost three times one, and for files just over 64 KiB, which each need an upload of their own.

**A wrong guess.** We blamed the source tree's ninefold gap on its small directories, and built three cures ([the patch](spikes/copying-trees.patch)). Most of the gap was the machine's load, as the last row shows.
No cure stood out from that noise, so none was kept. They deserve a second try on a quiet machine.

| `put` of the source tree | load | seconds |
| --- | --- | --- |
| as it is | 37 | 1.0 to 1.9 |
| batches span directories, up to 256 files | 36 | 0.9 to 1.1 |
| the same, up to 32 files | 34 | 1.5 to 1.8 |
| 256 blocks in flight instead of 64 | 37 | 1.5 to 2.5 |
| directories are made first, a level at a time | 49 | 0.9 to 1.2 |
| directories first, and spanning batches | 46 | 3.3 to 4.7 |
| spanning batches, and 256 in flight | 62 | 1.1 to 2.2 |
| directories first, and 256 in flight | 72 | 2.0 to 3.8 |
