# A task that read a million files never started

**Found by** a model that tested very large jobs.

**How it showed.** 10,000 tasks wrote 100 small files each, and one task read them all. After 101 s it still waited for names. `4637c3a` ran the job in 12 s.

**Cause.** A task looks ahead for 16,384 missing names at a time. Each time, its plan indexed all the trails that it had gathered so far, which took quadratic time. Once a pass took 48 s, its first trails expired.

**Half a fix.** From format 14 on, a look ahead for inputs indexes only the newest 16,384 trails. The inputs that it looks for have none yet. Only the last, whole plan indexes all.

**Measured** once each, with a debug build. At high priority on 16 cores the job took 38 s, and was verified. Starved of CPU, at a load of 100, it had not ended after 100 s.
So a pass that outlasts its trails can still begin again. Each round also still moves the list of all trails, and skips over the inputs that it has seen.
No test in the tree runs so large a job.

**Not fixed** for stores that are short of CPU time. A release build did the job in 47 s on eight free cores. At a load of 200 to 370 on 32 cores the reader had not ended after 100 s, and in a second run it still waited for names after 250 s.
The control, which shares the reads among ten tasks, took 26 s at that load. Trails and lingering loans last for a fixed number of ticks, so the likely cause is that a slow pass loses its first names before it has its last. A whole fix would keep them for as long as their task is parked.
