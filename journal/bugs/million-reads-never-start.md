# A task that read a million files never started

**Found by** a model that tested very large jobs.

**How it showed.** 10,000 tasks wrote 100 small files each, and one task read them all. After 101 s it still waited for names. `4637c3a` ran the job in 12 s.

**Cause.** A task looks ahead for 16,384 missing names at a time. Each time, its plan indexed all the trails that it had gathered so far, which took quadratic time. Once a pass took 48 s, its first trails expired.

**Fix.** From format 14 on, a look ahead for inputs indexes only the newest 16,384 trails. The inputs that it looks for have none yet. Only the last, whole plan indexes all.

**Measured** once each, with a debug build. At high priority on 16 cores the job took 38 s, and was verified. Starved of CPU, at a load of 100, it had not ended after 100 s.
So a pass that outlasts its trails can still begin again. Each round also still moves the list of all trails, and skips over the inputs that it has seen.
No test in the tree runs so large a job.
