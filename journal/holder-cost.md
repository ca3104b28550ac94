# What a block costs its holder

**Problem.** A holder took 5.6 ms for a task of 750 kB on separate machines, and its threads waited 25 ms for a core. On eight machines in namespaces a task cost it 64 context switches, 171 system calls, 4.8 syncs and 27 disk requests.
The first touch of memory was 26% of the profile, and switching and waking threads 19%. All disks here are virtual, with ext4, no journal, and `discard`.

**The roofline.** A task brings a holder 1.7 MB and takes 0.35. Receiving, decrypting and checking that is about 1 ms. A save must sleep for its data, for the file's extents, for its inode and for the flush, and be handed to a thread and back.
That is six switches and about 0.2 ms, whatever its size. So the levers are blocks a request, which is the writer's part, and no sleep or wake-up beyond those six.

## Ways to save

[A spike](spikes/saves-together.c) saves six pieces of 68 KiB, with holes between them as in a stripe, and syncs once. These are one or two runs at a load of 90, and the CPU leaves out the kernel's own threads.

| | CPU, µs | sleeps | disk requests |
| --- | --- | --- | --- |
| one write after another, as before | 650 to 660 | 9 | 9 |
| Linux AIO | 320 to 360 | 4 | about 9 |
| io_uring | 380 to 520 | 5 | about 9 |
| **io_uring, after `fallocate` for each piece** | 400 | 4 | about 4 |
| a layout without holes, which needs another format | 260 | 3.4 | about 4 |
| through the page cache (eight pieces, where one by one took 650 to 750) | 740 to 890 | 7 to 9 | |

The counts of requests with "about" are reckoned: the counter also saw the discards of the run before. AIO has no well-kept crate.

**A wrong guess.** The first build only set the file's length. But ext4 hands each write that needs room to a kernel thread, and a holder then had up to 140 threads. With the room allocated first, the writes leave at once, and the disk merges them.
The sync is still a plain `fdatasync` of that one file, so durability rests on nothing new.

## What is in

`bench/wire-bytes --machines 8` on twelve shared cores, one seed, single runs. The host's load moves CPU time by a third, so trust the counts, which are for one task.

| | switches | `futex` | disk requests | a holder's peak MiB | holder ms | worker ms, as a yardstick |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 tasks: before | 65 | 36 | 27 | 200 to 260 | 7.4 | 4.5 |
| buffers from the socket threads, kept files, the first io_uring | 62 | 38 | 27 | 120 to 150 | 6.0 | 4.1 |
| and one socket thread for four | 47 | 18 | 25 | 115 to 145 | 3.9 | 2.7 |
| 4,000 tasks: before | 63 | 32 | 28 | 230 to 290 | 6.6 | 4.2 |
| all of this page, with three socket threads | 54 | 30 | 23 | 150 to 170 | 5.6 | 4.1 |
| with the writer's batches and the new frames too: four threads | 29 | 16 | 15 | 120 to 160 | | |
| and one thread | 25 | 10 | 14 | 100 to 180 | | |

The last two rows ran while the host was compacting its memory, so their times say nothing. [A patch](spikes/holder-switches.patch) has the switches for such runs.

- **Buffers are made by the thread that asks.** The allocator keeps pages of megabytes for each size and thread, and 32 disk threads each had their own. A first touch cost 3.4 ms a MiB.
- **One socket thread for every two cores, up to four.** Each wake-up of one of tokio's threads wakes another to look for work. A single thread on four cores was the first choice, and lost below.
- **Files stay open between saves.** Opening and closing were about 2% of the profile, and each close made ext4 drop the room that it keeps for a growing file. This was not measured alone. The name is still looked up for every save, so a file that was deleted or replaced takes no block.
- **Neighbouring freed blocks are punched as one range.** This was not measured alone either.

Eight holders ran a shuffle on loop devices with ext4, ext4 without a journal, XFS and btrfs. The devices were copied the moment that it ended, and all 372 files on the copies equalled the live ones.

## On separate machines

24 machines of four cores, and 80,000 tasks of the shape `bytes`. Each row is one run, and runs of nearly the same build differed by a fifth. All but the first also have the writer's batches.

| | seconds | holder ms a task | its threads' wait for a core, ms |
| --- | --- | --- | --- |
| `e2210dd9` | 31.0 | 6.0 | 27.5 |
| this page, with one socket thread | 30.9 | 4.1 | 7.7 |
| and the new frames | 32.0 | 3.3 | 7.7 |
| those, with two socket threads | 28.1 | 3.4 | 9.8 |
| those, with one thread, and never punching a hole | 30.5 | 2.9 | 6.8 |

The holder's CPU fell by almost half, and that alone did not shorten this uneven job, whose machines idle a third of the time. A second thread costs 4% of that CPU, and may help the busiest machines, so it stays. Punching is a tenth of what is left.

## Not built

| idea | why not |
| --- | --- |
| One committer for all volumes | Only `syncfs` covers several files, and it would wait for tasks' scratch files too. The kernel already joins flushes that meet |
| Writing over recycled files | [A spike](spikes/saves.c) slept 3.0 times for 3.9. Old bytes would have to be told from data, and holes say what a holder has |
| A log before the volumes | 1.3 sleeps a save in batches of eight, but every byte is written twice |
| Recent blocks from memory | A read from the disk costs about 0.1 ms, and a task makes 1.4. A cache of a few seconds costs a holder a second of first touches, and would hide rot |
| Freeing later | Without a journal, ext4 waits for one discard for each extent, whether it is punched or deleted, and each piece is an extent. It would only move the work past the end of a short run |
| Fewer reviews | They already wait for news from the heartbeats, and their thread took 0.6% of a holder's CPU |

**What stands in the way.** Of the 25 switches that are left, about ten are the saves', five the discards', and the rest the reads' and the sockets'. Fewer need pieces without holes, and so an index in the holder or a second offset in each block's row.
