# Unpacked rows are only a cache

> Since then, packed pages are a cache too: a store [evicts](rows-beyond-memory.md) those that a checkpoint has.

**Problem.** A follower keeps the pages of a [patch](patches.md) packed, and a store's limit goes by the memory that it has. So a full store held more than
it could unpack. A start unpacked everything: stores that had run in 620 to 650 MiB, with a limit of 700, needed 980 to 1,000, and were killed at every start.
And one page held 64 tasks of any size, so 64 lines of 6 MB made a page that fitted in no frame.

**Options.**

1. *Count packed pages as if they were unpacked.* One rule, and everything would fit. But nobody knows what a row takes on the heap, and a store would hold a third to a half less. Not built.
2. *Load pages packed.* That mends a start from a checkpoint. It does not mend running the log, a follower that takes over, or a query, and after each start the store would take in yet more.
3. *Also pack pages again while there is a shortage, and let long scans unpack only for the moment.* Chosen.

**How.** A sweep runs on the shard's thread, 256 KiB in each poll, and only in a shortage, so a night that has room pays nothing. In a severe shortage a replica that does not
lead takes turns between sweeping and running its log. A scan cannot free what it has unpacked, since its rows borrow from pages that the live tables share. So it goes in up to
64 portions, each on a clone whose packed pages are its own. Handles that own their page were the other way, but every lookup from one table into another would have needed one.

A page of more than 4 MiB is *large*. It is saved row by row, each row in pieces, is never kept packed, and ends a patch. Cutting pages by bytes would have been
better for the disk, since a large page is written whole when one row changes. But an array finds a row by dividing its number, and pages are due to be replaced.

**Measured.** The night, submitted without workers to three stores with a limit of 700 MiB. One run each on a busy machine; *after* is a development build.

| | before | after |
| --- | --- | --- |
| tasks when the first submission was refused | 1.54M | 1.70M |
| a store's peak in a start from those | 980 to 1,000 MiB | 330 |
| tasks, for a submitter that waits 25 s | | 3.7M and 4.7M |
| its peak while it fills, and in a start after `kill -9` | | 810, and 580 |
| `select count(*) from tasks` on those, without portions and with | | 1,750 MiB, and 770 |

**Wrong guesses.** We took the query for a lesser case. With sweeps alone it was worse than the start had been, because the store now held three times as much.
We also expected the memory to fall as soon as a sweep ended. The allocator gave it back about 15 s later, and work was refused until then. It is now forced to twice a second in a shortage, and a refusal lasts 0.1 to 2 s.
And we expected a sweep between entries to keep up. But when the night's reference tasks end, a few entries touch a row in every page: stores with a limit of 300 MiB went to 875. An entry now
packs as much as it unpacks, beyond 4 MiB and whether or not there is a shortage, and a write no longer unpacks the page that an image shares. The same stores then peaked at 335.

**Not bounded.** Such an entry takes longer for it: with 5.5M tasks packed in 600 MiB, on a machine at a load of 150, calls waited for 10 s while the reference tasks' followers were told.
A page's first use unpacks it on the shard's thread, up to 4 MiB. One transaction of files may unpack a page for each of its names. A query's lookups by id or by worker leave their pages unpacked until the next sweep.
