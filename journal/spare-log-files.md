# A busy log writes over its old files

> Since then, a store has [one log](one-log.md), without `raft-engine`. It still writes over its old files.

**Problem.** Nights fell from 240,000 tasks a second to 90,000, for 20 s and more at a time. We had suspected checkpoints. But the cores were idle
then, and the disk stood at 400 to 450 MB/s. `dd` into new files fell likewise, from 2,100 to 470 MB/s after 15 GB, while writing over the same 4 GB kept 2,400.
That virtual disk is slow to find new space, and the logs, which are two fifths of our bytes, nearly always took new space.
A task writes 4.7 kB, of which 3.4 are three copies of its random bytes.

**Options.** Fewer bytes: three quarters of them are the tasks' random files and messages, so little is to be had. The engine's own reuse of files: it keeps
them for ever, and three nights had left gigabytes. Or [spare files of our own](../crates/db/store/src/disk/log/spares.rs), with a purge as soon as checkpoints have freed something; chosen.

| tasks a second in a night of 10M, at `a75f3d2`, in pairs | | | |
| --- | --- | --- | --- |
| old files are written over | 106,360 | 126,356 | 95,856 |
| they are deleted (`MAX_SPARES` 0) | 101,506 | 102,858 | 83,590 |

Every pair favours spares, by 5 to 23%, but the host's speed changed within the second pair. That host was also so slow that it seldom reached the disk's limit, so the
case that this was built for has hardly been measured.

## Other nights of 10M from that time

These had 32 cores, by `tablestack bench --job night.jsonl --workers 2000 --worker-processes 4`, and were verified. The AMD machines are those that fell, after
a start at 220,000 to 260,000 tasks a second. Only `8e0bc96` has our spare files. Its second and third runs fell to half after about 22 s too, and their disk was not watched.

| commit | machine | tasks/s | store µs a task | worker µs a task | bytes a task, a replica |
| --- | --- | --- | --- | --- | --- |
| `8e0bc96` | Intel | 254,401; 171,100; 169,080 | 63, 66, 72 | 29, 34, 37 | 423, 409, 418 |
| `93971a1` | AMD | 131,168 | 87 | 38 | 404 |
| `06f9e33` | AMD | 117,932 | 89 | 37 | 409 |
| `06f9e33`, `--shards 16` | AMD | 160,104 | 66 | 32 | 440 |
| `06f9e33` | AMD | 95,649 | 121 | 61 | 402 |
