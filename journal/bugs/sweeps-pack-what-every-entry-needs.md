# Stores at their memory limit packed what every entry needs

**Found by** a model that traced [`released-night-stalls-tight-stores`](open/released-night-stalls-tight-stores.md), with [a build that logs long entries and what they unpack](../spikes/released-night-switches.patch).

**How it showed.** Millions of tasks waited behind one that ended. Writes then took up to 25 s, and tasks ran again.

**Causes,** and their fixes:

1. A shortage's sweeps packed the workers' sessions and the outboxes, again and again. An entry that only renewed leases then unpacked 4 MB, and took 100 ms on a crowded machine, with 80 such entries on a thread. Now a sweep spares a page of over 64 KiB that entry after entry needs, up to a quarter of the memory limit, and not in a shortage.
2. Changed pages were packed only in a shortage, so the stores hovered at the limit, and one of three refused writes most of the time. Now that begins at three quarters of the limit.
3. A changed page can be evicted only after a checkpoint, and those went by the bytes logged, of which a task's end has few. Now a nearly full store takes one about every 2.5 s, on each partition whose rows have grown by 4 MiB.
4. An entry that was eased twice could still start 4,096 tasks, each on a page of its own. One of 48 bytes unpacked 35 MB. Eased entries now start an eighth as many.

**Measured** with release builds, once each, on six cores of a machine at loads of 160 to 380, with the folders in memory. The load differed between runs, so only large differences mean anything.

| job | | `da5e6f05` | after |
| --- | --- | --- | --- |
| 4M released under 1000M, for 30 s | longest write; reruns | 8.0 s; 96 | 1.2 s; 0 |
| | tasks done; peak MiB; load | 9,978; 1,085; 380 | 619,348; 863; 275 |
| 2M released under 500M, for 24 s | longest write; peak MiB; load | 2.0 s; 540; 196 | 2.2 s; 471; 337 |
| a night of 1.2M by `run` under 500M, for 30 s | done; peak MiB; shortages | 969,347; 556; 8 | 990,635; 442; 0 |
| a shuffled one under 400M, likewise | | 14,634; 444; 41 | 40,333; 402; 3 |

The stores' CPU time was 8% higher in the plain night, and 26% in the shuffled one.

**What failed.**

- Sparing alone gained nothing that could be seen, and neither did keeping only the sessions: the outboxes were then unpacked at 150 MB a second.
- We first took a page for busy if it was needed again within half a second. Once a thread's round took longer than that, no page was busy, and writes took 10 s. So it goes by entries.
- To spare pages in a mild shortage too was our first form, and the table is of that. On all 32 cores, where a store has more threads and so less room for rows, a write then took 30 s in two runs of the script, and 5 to 8 s in three others. Spared pages probably kept the shortage from ending. A shortage now has the old sweeps and checkpoints, so cause 1 can still show in one.
- To ease until an entry meets its budget, with unpacking counted twice, left entries of 2 kB and queues of 10 MB, and 35,000 tasks done in 33 s.

**Tests.** `sweeps_spare_the_heavy_pages_that_entry_after_entry_needs_as_far_as_there_is_room`, `a_store_that_is_nearly_full_packs_and_saves_its_changed_rows_before_it_is_short` and `an_eased_entry_starts_few_tasks_however_many_slots_are_free`.

**Cost.** A store between three quarters of its limit and the limit now packs and writes checkpoints, though its job might have fitted. Each page takes 16 bytes more.
